"""HTTP requests with retries and failover between nodes."""

import http.client
import itertools
import json
import random
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from lockstep.errors import ConflictError, LockstepError
from lockstep.nodes import Node, ReplicaDirectory, SilentNodeError

_PROTOCOL_VERSION = "1"
_NODE_IMPAIRED = "Lockstep-Node-Impaired"
_INITIAL_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0
# A request that silences each node that it reaches must finish in the end.
_MAX_ABANDONED_ATTEMPTS = 2
# 502 and 504 come from a load balancer in front of the nodes.
_RETRYABLE_STATUSES = frozenset({429, 502, 503, 504})


@dataclass(frozen=True)
class Response:
    headers: http.client.HTTPMessage
    body: Any


@dataclass
class Attempts:
    """The attempts of one request."""

    unresolved_count: int = 0
    """How many were sent, and got no response that rules out an effect."""

    def record_send(self) -> None:
        self.unresolved_count += 1


class RetriesExhaustedError(LockstepError):
    """No node gave a final answer within the retry timeout."""


class FailedResponseError(Exception):
    """Raised by ``read_body`` if the body of a successful response ends with an error."""

    def __init__(self, status: int, body: bytes) -> None:
        super().__init__(status, body)
        self.status = status
        self.body = body


@dataclass(frozen=True)
class _Request:
    method: str
    path: str
    body_chunks: Sequence[Any]
    headers: dict[str, str]
    read_body: Callable[[http.client.HTTPResponse], object]
    dataset: str | None
    attempts: Attempts


@dataclass(frozen=True)
class _RetryableFailure:
    error: Exception
    retry_after_s: int = 0


def _read_json(response: http.client.HTTPResponse) -> Any:
    try:
        return json.loads(response.read())
    except ValueError as error:
        # http.client takes a connection that closes within the headers for an empty body.
        raise http.client.HTTPException(f"the response is not complete JSON: {error}") from error


def _read_error_body(response: http.client.HTTPResponse) -> bytes:
    body = response.read()
    if not body and response.length is None and not response.chunked:
        raise http.client.HTTPException(f"the response {response.status} ended within its headers")
    return body


class Transport:
    """Sends requests that are safe to repeat. Thread-safe."""

    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        request_timeout_s: float,
        retry_timeout_s: float,
        ssl_context: ssl.SSLContext | None,
    ) -> None:
        self._nodes = [Node(url, ssl_context) for url in urls]
        if not self._nodes or any(
            node.address.scheme not in ("http", "https") or not node.address.hostname
            for node in self._nodes
        ):
            raise ValueError(f"urls must be of the form http(s)://host:port, got {list(urls)}")
        self._token = token
        self._request_timeout_s = request_timeout_s
        self._retry_timeout_s = retry_timeout_s
        self._replicas = ReplicaDirectory({node.url: node for node in self._nodes}, ssl_context)
        self._node_index = random.randrange(len(self._nodes))

    def send_request(
        self,
        method: str,
        path: str,
        body_chunks: Sequence[Any] = (),
        headers: Mapping[str, str] | None = None,
        read_body: Callable[[http.client.HTTPResponse], object] = _read_json,
        dataset: str | None = None,
        attempts: Attempts | None = None,
    ) -> Response:
        """Returns the first successful response, moving to the next node after each failure.

        ``body_chunks`` are bytes-like. ``read_body`` consumes the body of a successful response.
        A query of ``dataset`` goes to one of its replicas first, once a response has named one.
        """
        all_headers = {
            "Authorization": f"Bearer {self._token}",
            "User-Agent": "lockstep-python",
            "Lockstep-Protocol": _PROTOCOL_VERSION,
            "Content-Type": "application/json",
            "Content-Length": str(sum(map(len, body_chunks))),
            **(headers or {}),
        }
        deadline = time.monotonic() + self._retry_timeout_s
        request = _Request(
            method, path, body_chunks, all_headers, read_body, dataset, attempts or Attempts()
        )
        if response := self._try_replica(request):
            return response
        refused_urls: set[str] = set()
        abandoned_count = 0
        for retry_count in itertools.count():
            node_index = self._select_node_index()
            node = self._nodes[node_index]
            result = self._try_node(node, request, abandoned_count < _MAX_ABANDONED_ATTEMPTS)
            if isinstance(result, Response):
                if _NODE_IMPAIRED in result.headers:
                    self._node_index = (node_index + 1) % len(self._nodes)
                return result
            failure = result.error
            delay_s = compute_backoff(retry_count // len(self._nodes)) + result.retry_after_s
            self._node_index = (node_index + 1) % len(self._nodes)
            if isinstance(failure, SilentNodeError):
                abandoned_count += 1
                self._node_index = self._nodes.index(failure.alternative)
            has_tried_all_nodes = retry_count + 1 >= len(self._nodes)
            if isinstance(failure, ssl.SSLCertVerificationError):
                refused_urls.add(node.url)
                if refused_urls == {other.url for other in self._nodes}:
                    raise failure
            if has_tried_all_nodes and time.monotonic() + delay_s > deadline:
                break
            time.sleep(delay_s)
        raise RetriesExhaustedError(
            "UNAVAILABLE",
            f"{method} {path} did not succeed within retry_timeout_s={self._retry_timeout_s}; "
            f"last failure from {node.address.netloc}: {failure}",
        ) from failure

    def _select_node_index(self) -> int:
        """Returns the current node, or the next one that is not silent if there is any."""
        start, count = self._node_index, len(self._nodes)
        indexes = ((start + offset) % count for offset in range(count))
        return next((index for index in indexes if not self._nodes[index].is_silent()), start)

    def _try_replica(self, request: _Request) -> Response | None:
        replica = self._replicas.find_replica(request.dataset) if request.dataset else None
        if replica is None:
            return None
        result = self._try_node(replica, request, may_abandon=True)
        if isinstance(result, Response):
            if _NODE_IMPAIRED in result.headers:
                replica.record_replica_failure()
            return result
        if not isinstance(result.error, LockstepError):
            replica.record_replica_failure()
        time.sleep(result.retry_after_s)
        return None

    def _try_node(
        self, node: Node, request: _Request, may_abandon: bool
    ) -> Response | _RetryableFailure:
        alternatives = [other for other in self._nodes if may_abandon and other is not node]
        try:
            with node.open_response(
                request.method,
                request.path,
                request.body_chunks,
                request.headers,
                self._request_timeout_s,
                request.attempts.record_send,
                alternatives,
            ) as reply:
                status = reply.status
                body: Any = (request.read_body if status < 300 else _read_error_body)(reply)
        except FailedResponseError as error:
            status, body = error.status, error.body
        except (OSError, http.client.HTTPException) as error:
            return _RetryableFailure(error)
        if status < 300:
            if request.dataset:
                header = reply.headers.get("Lockstep-Preferred-Nodes", "")
                self._replicas.record_replicas(request.dataset, node, header)
            return Response(reply.headers, body)
        failure = _parse_error(status, body)
        if status < 500 or failure.code == "DATA_CORRUPTED":
            request.attempts.unresolved_count -= 1
        if status not in _RETRYABLE_STATUSES:
            raise failure
        retry_after = reply.headers.get("Retry-After", "")
        return _RetryableFailure(failure, int(retry_after) if retry_after.isdecimal() else 0)


def compute_backoff(retry_count: int) -> float:
    """Returns an exponential delay in seconds, with jitter."""
    limit_s = min(_MAX_BACKOFF_S, _INITIAL_BACKOFF_S * 2.0 ** min(retry_count, 16))
    return limit_s * random.uniform(0.5, 1)


def _parse_error(status: int, body: bytes) -> LockstepError:
    try:
        error = json.loads(body)["error"]
        code, message = error["code"], error["message"]
    except (ValueError, KeyError, TypeError):
        return LockstepError("INTERNAL", f"HTTP status {status}: {body[:200]!r}")
    return (ConflictError if code == "CONFLICT" else LockstepError)(code, message)
