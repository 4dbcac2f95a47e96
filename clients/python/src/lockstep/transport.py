"""HTTP requests with retries and failover between nodes."""

import contextlib
import http.client
import itertools
import json
import random
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import SplitResult, urlsplit

from lockstep.errors import ConflictError, LockstepError

_CONNECT_TIMEOUT_S = 5.0
_INITIAL_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0
# 502 and 504 come from a load balancer in front of the nodes.
_RETRYABLE_STATUSES = frozenset({429, 502, 503, 504})


@dataclass(frozen=True)
class Response:
    headers: http.client.HTTPMessage
    body: Any

    def parse_json(self) -> Any:
        return json.loads(self.body)


class RetriesExhaustedError(LockstepError):
    """No node gave a final answer within the retry timeout."""


class Transport:
    """Sends requests that are safe to repeat. Thread-safe: each request has its own connection."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        request_timeout_s: float,
        retry_timeout_s: float,
        ssl_context: ssl.SSLContext | None,
    ) -> None:
        self._nodes = [urlsplit(url) for url in urls]
        if not self._nodes or any(
            node.scheme not in ("http", "https") or not node.hostname for node in self._nodes
        ):
            raise ValueError(f"urls must be of the form http(s)://host:port, got {list(urls)}")
        self._token = token
        self._request_timeout_s = request_timeout_s
        self._retry_timeout_s = retry_timeout_s
        self._ssl_context = ssl_context
        self._node_index = random.randrange(len(self._nodes))

    def send_request(
        self,
        method: str,
        path: str,
        body_chunks: Sequence[Any] = (),
        headers: Mapping[str, str] | None = None,
        read_body: Callable[[http.client.HTTPResponse], object] = http.client.HTTPResponse.read,
    ) -> Response:
        """Returns the first successful response, moving to the next node after each failure.

        ``body_chunks`` are bytes-like. ``read_body`` consumes the body of a successful response.
        """
        all_headers = {
            "Authorization": f"Bearer {self._token}",
            "Content-Type": "application/json",
            "Content-Length": str(sum(map(len, body_chunks))),
            **(headers or {}),
        }
        deadline = time.monotonic() + self._retry_timeout_s
        for retry_count in itertools.count():
            node_index = self._node_index
            node = self._nodes[node_index]
            delay_s = compute_backoff(retry_count // len(self._nodes))
            failure: Exception
            try:
                status, response = self._exchange(
                    node, method, path, body_chunks, all_headers, read_body
                )
            except ssl.SSLCertVerificationError:
                raise
            except (OSError, http.client.HTTPException) as error:
                failure = error
            else:
                if status < 300:
                    return response
                failure = _parse_error(status, response)
                if status not in _RETRYABLE_STATUSES:
                    raise failure
                retry_after = response.headers.get("Retry-After", "")
                delay_s += int(retry_after) if retry_after.isdecimal() else 0
            self._node_index = (node_index + 1) % len(self._nodes)
            has_tried_all_nodes = retry_count + 1 >= len(self._nodes)
            if has_tried_all_nodes and time.monotonic() + delay_s > deadline:
                break
            time.sleep(delay_s)
        raise RetriesExhaustedError(
            "UNAVAILABLE",
            f"{method} {path} did not succeed within retry_timeout_s={self._retry_timeout_s}; "
            f"last failure from {node.netloc}: {failure}",
        ) from failure

    def _exchange(
        self,
        node: SplitResult,
        method: str,
        path: str,
        body_chunks: Sequence[Any],
        headers: Mapping[str, str],
        read_body: Callable[[http.client.HTTPResponse], object],
    ) -> tuple[int, Response]:
        connection = (
            http.client.HTTPSConnection(
                node.netloc, timeout=_CONNECT_TIMEOUT_S, context=self._ssl_context
            )
            if node.scheme == "https"
            else http.client.HTTPConnection(node.netloc, timeout=_CONNECT_TIMEOUT_S)
        )
        try:
            connection.connect()
            connection.sock.settimeout(self._request_timeout_s)
            # A node that refuses a large request early closes the connection after its answer.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(method, node.path.rstrip("/") + path, body_chunks, headers)
            response = connection.getresponse()
            body = read_body(response) if response.status < 300 else response.read()
            return response.status, Response(response.headers, body)
        finally:
            connection.close()


def compute_backoff(retry_count: int) -> float:
    """Returns an exponential delay in seconds, with jitter."""
    limit_s = min(_MAX_BACKOFF_S, _INITIAL_BACKOFF_S * 2.0 ** min(retry_count, 16))
    return limit_s * random.uniform(0.5, 1)


def _parse_error(status: int, response: Response) -> LockstepError:
    try:
        error = response.parse_json()["error"]
        code, message = error["code"], error["message"]
    except (ValueError, KeyError, TypeError):
        return LockstepError("INTERNAL", f"HTTP status {status}: {response.body[:200]!r}")
    return (ConflictError if code == "CONFLICT" else LockstepError)(code, message)
