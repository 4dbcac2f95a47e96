"""Connections to nodes, and the replicas that responses name."""

import contextlib
import http.client
import math
import os
import re
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from urllib.parse import urlsplit

_CONNECT_TIMEOUT_S = 5.0
# Shorter than the idle timeouts of nodes, balancers and NAT gateways.
_IDLE_TIMEOUT_S = 20.0
_HEALTH_TIMEOUT_S = 2.0
_WATCH_INTERVAL_S = 0.5
_RECHECK_INTERVAL_S = 30.0
_MAX_REPLICA_COUNT = 8
_MAX_ENTRY_COUNT = 4096
_SECURE_NODE_URL = re.compile(r"https://([a-zA-Z0-9.-]+|\[[0-9a-fA-F:]+]):\d{1,5}")
_QUALIFIED_TABLE = re.compile(r'(?i)\b(?:from|join)\s+"?(\w+)"?\.(?!"?\w+"?\))')


def guess_dataset(sql: str) -> str | None:
    """A wrong guess costs only the hop to the right node."""
    table = _QUALIFIED_TABLE.search(sql)
    return table[1].lower() if table else None


class Node:
    """The connections to one address. Thread-safe, and safe to use after a fork."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None) -> None:
        self._idle_connections: deque[tuple[http.client.HTTPConnection, int, float]] = deque()
        self._start_times: dict[socket.socket, float] = {}
        self._ssl_context = ssl_context
        self.url = url.rstrip("/")
        self.address = urlsplit(self.url)

    def __del__(self) -> None:
        for connection, _, _ in self._idle_connections:
            connection.close()

    def __reduce__(self) -> tuple[object, ...]:
        """A copy in another process has no connections."""
        return Node, (self.url, self._ssl_context)

    @contextlib.contextmanager
    def open_response(
        self,
        method: str,
        path: str,
        body_chunks: Sequence[bytes],
        headers: dict[str, str],
        timeout_s: float,
        on_send: Callable[[], None] = lambda: None,
    ) -> Iterator[http.client.HTTPResponse]:
        """Sends a request that is safe to repeat. Calls ``on_send`` before each transmission."""
        idle_connection = self._take_idle_connection()
        connection = idle_connection or self._connect(min(timeout_s, _CONNECT_TIMEOUT_S))
        active_socket = connection.sock
        self._start_times[active_socket] = time.monotonic()
        response = None
        is_reusable = False
        try:
            active_socket.settimeout(timeout_s)
            on_send()
            # A node that refuses a large request early closes the connection after its answer.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError):
                connection.request(method, self.address.path + path, body_chunks, headers)
            response = connection.getresponse()
            yield response
            is_reusable = not response.will_close and not response.read(1)
        except (ConnectionError, ssl.SSLEOFError):
            if response is not None or not idle_connection:
                raise
            # abort_requests has removed the socket. Otherwise the node closed it while it was idle.
            if active_socket not in self._start_times:
                raise
        finally:
            self._start_times.pop(active_socket, None)
            if is_reusable:
                self._idle_connections.append((connection, os.getpid(), time.monotonic()))
            else:
                connection.close()
        if response is None:
            with self.open_response(
                method, path, body_chunks, headers, timeout_s, on_send
            ) as response:
                yield response

    def _take_idle_connection(self) -> http.client.HTTPConnection | None:
        with contextlib.suppress(IndexError):
            while True:
                connection, process_id, release_time = self._idle_connections.pop()
                if process_id == os.getpid() and time.monotonic() < release_time + _IDLE_TIMEOUT_S:
                    return connection
                connection.close()
        return None

    def _connect(self, timeout_s: float) -> http.client.HTTPConnection:
        host = self.address.netloc
        connection = (
            http.client.HTTPSConnection(host, timeout=timeout_s, context=self._ssl_context)
            if self.address.scheme == "https"
            else http.client.HTTPConnection(host, timeout=timeout_s)
        )
        try:
            connection.connect()
        except OSError:
            connection.close()
            raise
        return connection

    def fetch_health_status(self) -> int | None:
        """Returns None if the node does not answer. The request has no token."""
        headers = {"Content-Length": "0"}
        try:
            with self.open_response("GET", "/health", (), headers, _HEALTH_TIMEOUT_S) as response:
                response.read()
                return response.status
        except (OSError, ValueError, OverflowError, http.client.HTTPException):
            return None

    def get_longest_wait_s(self) -> float | None:
        """Returns None if no request is running."""
        start_times = self._start_times.copy().values()
        return time.monotonic() - min(start_times) if start_times else None

    def abort_requests(self) -> None:
        for active_socket in self._start_times.copy():
            self._start_times.pop(active_socket, None)
            with contextlib.suppress(OSError):
                socket.socket.shutdown(active_socket, socket.SHUT_RDWR)


class Replica(Node):
    """An advertised node. No balancer watches its connections, so the client checks its health."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None) -> None:
        super().__init__(url, ssl_context)
        self.is_healthy = False
        self._next_check_time = -math.inf
        self._watcher: threading.Thread | None = None

    def record_failure(self) -> None:
        self.is_healthy = False
        self._next_check_time = time.monotonic() + _RECHECK_INTERVAL_S

    def start_check_if_due(self) -> None:
        if not self.is_healthy and time.monotonic() >= self._next_check_time:
            self.record_failure()
            threading.Thread(target=self._check_health, daemon=True).start()

    def _check_health(self) -> None:
        self.is_healthy = self.fetch_health_status() == http.HTTPStatus.OK

    def watch_requests(self) -> None:
        """Aborts the requests that are about to start if the node stops answering."""
        if not (self._watcher and self._watcher.is_alive()):
            watcher = threading.Thread(target=self._abort_if_unresponsive, daemon=True)
            watcher.start()
            self._watcher = watcher

    def _abort_if_unresponsive(self) -> None:
        while True:
            time.sleep(_WATCH_INTERVAL_S)
            wait_s = self.get_longest_wait_s()
            if wait_s is None:
                return
            # Any status counts, because a draining node answers 503 while it finishes its requests.
            if wait_s > _WATCH_INTERVAL_S and self.fetch_health_status() is None:
                self.abort_requests()


class ReplicaDirectory:
    """The replicas that responses have named for each dataset.

    An advertised address gets the token only if the user configured it, or if it is HTTPS and was
    received over HTTPS. It may be unreachable from here, so it is used only after a health check,
    which delays no request.
    """

    def __init__(self, configured_urls: set[str], ssl_context: ssl.SSLContext | None) -> None:
        self._configured_urls = configured_urls
        self._ssl_context = ssl_context
        self._replicas_by_dataset: dict[str, list[Replica]] = {}
        self._replicas_by_url: dict[str, Replica] = {}

    def __reduce__(self) -> tuple[object, ...]:
        """A copy in another process checks the replicas again."""
        return ReplicaDirectory, (self._configured_urls, self._ssl_context)

    def find_replica(self, dataset: str) -> Replica | None:
        """Nodes rotate the list in each response, which spreads the queries."""
        replicas = self._replicas_by_dataset.get(dataset, [])
        return next((replica for replica in replicas if replica.is_healthy), None)

    def record_replicas(self, dataset: str, source: Node, header: str) -> None:
        if len(self._replicas_by_dataset) + len(self._replicas_by_url) > _MAX_ENTRY_COUNT:
            self._replicas_by_dataset, self._replicas_by_url = {}, {}
        replicas = [
            self._replicas_by_url.get(url) or Replica(url, self._ssl_context)
            for url in header.split(",")[:_MAX_REPLICA_COUNT]
            if url in self._configured_urls
            or (source.address.scheme == "https" and _SECURE_NODE_URL.fullmatch(url))
        ]
        self._replicas_by_dataset[dataset] = replicas
        for replica in replicas:
            self._replicas_by_url[replica.url] = replica
            replica.start_check_if_due()
