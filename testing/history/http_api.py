"""A client of the HTTP API that sends exactly the given request, to a chosen node."""

import http.client
import json
import random
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

REQUEST_TIMEOUT_S = 60
NO_RESPONSE = 0
RETRYABLE_STATUSES = (NO_RESPONSE, 429, 503)
_BOUNDARY = "5d0f6c1e7a8b49c3a2e4f7b1d9c08e36"


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    body: bytes | None
    headers: dict[str, str]


@dataclass(frozen=True)
class Response:
    status: int
    content: bytes
    headers: Mapping[str, str] = field(default_factory=dict)
    """By lowercase name."""

    def parse_json(self) -> Any:
        return json.loads(self.content)

    def get_error_code(self) -> str | None:
        if self.status == NO_RESPONSE:
            return "NO_RESPONSE"
        return None if self.status < 300 else str(self.parse_json()["error"]["code"])


def create_request(method: str, path: str, body: object = None, **headers: str) -> Request:
    content = None if body is None else json.dumps(body).encode()
    return Request(method, path, content, {"Content-Type": "application/json", **headers})


def create_commit_request(
    key: str, commit: dict[str, Any], parts: Mapping[str, tuple[str, bytes]]
) -> Request:
    """``parts`` maps the name of each file to its content type and content."""
    if not parts:
        return create_request("POST", "/v1/commits", commit, **{"Idempotency-Key": key})
    all_parts = {"commit": ("application/json", json.dumps(commit).encode()), **parts}
    chunks = []
    for name, (content_type, content) in all_parts.items():
        head = f'--{_BOUNDARY}\r\nContent-Disposition: form-data; name="{name}"\r\n'
        chunks += [f"{head}Content-Type: {content_type}\r\n\r\n".encode(), content, b"\r\n"]
    headers = {"Idempotency-Key": key, "Content-Type": f"multipart/form-data; boundary={_BOUNDARY}"}
    return Request("POST", "/v1/commits", b"".join([*chunks, f"--{_BOUNDARY}--".encode()]), headers)


@dataclass(frozen=True)
class HttpApi:
    urls: Sequence[str]
    token: str

    def send_once(self, request: Request) -> Response:
        url = urlsplit(random.choice(self.urls))
        connection = http.client.HTTPConnection(url.netloc, timeout=REQUEST_TIMEOUT_S)
        headers = {"Authorization": f"Bearer {self.token}", **request.headers}
        try:
            connection.request(request.method, request.path, request.body, headers)
            reply = connection.getresponse()
            reply_headers = {name.lower(): value for name, value in reply.getheaders()}
            return Response(reply.status, reply.read(), reply_headers)
        except (OSError, http.client.HTTPException) as error:
            return Response(NO_RESPONSE, repr(error).encode())
        finally:
            connection.close()

    def send_with_retries(self, request: Request, timeout_s: float = 300) -> Response:
        """Returns the first response that is not retryable, or the last one."""
        deadline = time.monotonic() + timeout_s
        while True:
            response = self.send_once(request)
            if response.status not in RETRYABLE_STATUSES or time.monotonic() > deadline:
                return response
            time.sleep(0.3)

    def fetch_json(self, method: str, path: str, body: object = None) -> Any:
        response = self.send_with_retries(create_request(method, path, body))
        if response.get_error_code():
            raise RuntimeError(f"{method} {path}: status={response.status}, {response.content!r}")
        return response.parse_json() if response.content else None
