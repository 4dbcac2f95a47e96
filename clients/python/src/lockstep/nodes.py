"""Connections to nodes, and the replicas that responses name."""

import contextlib
import http.client
import math
import os
import queue
import random
import re
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from urllib.parse import urlsplit

_CONNECT_TIMEOUT_S = 5.0
# Shorter than the idle timeouts of nodes, balancers and NAT gateways.
_IDLE_TIMEOUT_S = 20.0
_HEALTH_TIMEOUT_S = 2.0
_WATCH_INTERVAL_S = 0.5
_RECHECK_INTERVAL_S = 30.0
_SILENT_RECHECK_INTERVAL_S = _HEALTH_TIMEOUT_S
_MAX_REPLICA_COUNT = 8
_MAX_PROBED_ALTERNATIVES = 4
_MAX_ENTRY_COUNT = 4096
_SECURE_NODE_URL = re.compile(r"https://([a-zA-Z0-9.-]+|\[[0-9a-fA-F:]+]):\d{1,5}")
_QUALIFIED_TABLE = re.compile(r'(?i)\b(?:from|join)\s+"?(\w+)"?\.(?!"?\w+"?\))')


def guess_dataset(sql: str) -> str | None:
    """A wrong guess costs only the hop to the right node."""
    table = _QUALIFIED_TABLE.search(sql)
    return table[1].lower() if table else None


class SilentNodeError(OSError):
    """The node of a request has stopped answering, while ``alternative`` answers."""

    def __init__(self, alternative: "Node") -> None:
        super().__init__(f"the node answered no health check within {_HEALTH_TIMEOUT_S} s")
        self.alternative = alternative


@dataclass
class _WatchedRequest:
    start_time: float
    alternatives: Sequence["Node"]
    error: SilentNodeError | None = None


class Node:
    """The connections to one address, and its health. Thread-safe, and safe to use after a fork."""

    def __init__(self, url: str, ssl_context: ssl.SSLContext | None) -> None:
        self._idle_connections: deque[tuple[http.client.HTTPConnection, int, float]] = deque()
        self._watched_requests: dict[socket.socket, _WatchedRequest] = {}
        self._watcher: threading.Thread | None = None
        self._is_silent = False
        self._is_healthy_replica = False
        self._last_check_time = -math.inf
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
        alternatives: Sequence["Node"] = (),
    ) -> Iterator[http.client.HTTPResponse]:
        """Sends a request that is safe to repeat. Calls ``on_send`` before each transmission.

        Raises ``SilentNodeError`` if this node falls silent while one of ``alternatives`` answers.
        """
        idle_connection = self._take_idle_connection()
        connect_timeout_s = _HEALTH_TIMEOUT_S if alternatives else _CONNECT_TIMEOUT_S
        connection = idle_connection or self._connect(min(timeout_s, connect_timeout_s))
        active_socket = connection.sock
        request = _WatchedRequest(time.monotonic(), alternatives)
        if alternatives:
            self._watch_request(active_socket, request)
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
        except (OSError, http.client.HTTPException) as error:
            if request.error:
                raise request.error from error
            # The node may have closed the connection while it was idle.
            is_closed = isinstance(error, (ConnectionError, ssl.SSLEOFError))
            if response is not None or not idle_connection or not is_closed:
                raise
        finally:
            self._watched_requests.pop(active_socket, None)
            if is_reusable:
                self._idle_connections.append((connection, os.getpid(), time.monotonic()))
            else:
                connection.close()
        if response is None:
            with self.open_response(
                method, path, body_chunks, headers, timeout_s, on_send, alternatives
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
        except OSError as error:
            connection.close()
            self._is_silent = isinstance(error, TimeoutError)
            raise
        return connection

    def fetch_health_status(self) -> int | None:
        """Returns None if the node does not answer. The request has no token."""
        headers = {"Content-Length": "0"}
        try:
            with self.open_response("GET", "/health", (), headers, _HEALTH_TIMEOUT_S) as response:
                response.read()
        except (OSError, ValueError, OverflowError, http.client.HTTPException):
            return None
        self._is_silent = False
        return response.status

    def is_silent(self) -> bool:
        """Also checks a silent node in the background, so that it is used again once it answers."""
        if self._is_silent:
            self._start_check_if_due(_SILENT_RECHECK_INTERVAL_S)
        return self._is_silent

    def is_healthy_replica(self) -> bool:
        return self._is_healthy_replica and not self.is_silent()

    def record_replica_failure(self) -> None:
        self._is_healthy_replica = False
        self._last_check_time = time.monotonic()

    def check_replica(self) -> None:
        if not self._is_healthy_replica:
            self._start_check_if_due(_RECHECK_INTERVAL_S)

    def _start_check_if_due(self, interval_s: float) -> None:
        if time.monotonic() >= self._last_check_time + interval_s:
            self._last_check_time = time.monotonic()
            threading.Thread(target=self._check_health, daemon=True).start()

    def _check_health(self) -> None:
        self._is_healthy_replica = self.fetch_health_status() == http.HTTPStatus.OK

    def _watch_request(self, active_socket: socket.socket, request: _WatchedRequest) -> None:
        self._watched_requests[active_socket] = request
        watcher = self._watcher
        if not (watcher and watcher.is_alive()):
            watcher = threading.Thread(target=self._run_watcher, daemon=True)
            watcher.start()
            self._watcher = watcher

    def _run_watcher(self) -> None:
        while True:
            time.sleep(_WATCH_INTERVAL_S)
            if requests := self._watched_requests.copy():
                self._abort_if_silent(min(requests.values(), key=lambda other: other.start_time))
                continue
            # A request that starts meanwhile either is seen here, or starts another watcher.
            self._watcher = None
            if not self._watched_requests:
                return
            self._watcher = threading.current_thread()

    def _abort_if_silent(self, oldest: _WatchedRequest) -> None:
        # Any status counts, because a draining node answers 503 while it finishes its requests.
        is_recent = time.monotonic() < oldest.start_time + _WATCH_INTERVAL_S
        if is_recent or self.fetch_health_status() is not None:
            return
        # If no other node answers either, the cause is the load or this client's network.
        if alternative := _find_responsive_node(oldest.alternatives):
            self._is_silent = True
            for active_socket, request in self._watched_requests.copy().items():
                request.error = SilentNodeError(alternative)
                with contextlib.suppress(OSError):
                    socket.socket.shutdown(active_socket, socket.SHUT_RDWR)


def _find_responsive_node(nodes: Sequence[Node]) -> Node | None:
    """Returns the first of a sample of ``nodes`` that answers a health check."""
    results: queue.SimpleQueue[Node | None] = queue.SimpleQueue()

    def probe_node(node: Node) -> None:
        results.put(None if node.fetch_health_status() is None else node)

    sample = random.sample(nodes, min(len(nodes), _MAX_PROBED_ALTERNATIVES))
    for node in sample:
        threading.Thread(target=probe_node, args=(node,), daemon=True).start()
    return next(filter(None, (results.get() for _ in sample)), None)


class ReplicaDirectory:
    """The replicas that responses have named for each dataset.

    An advertised address gets the token only if the user configured it, or if it is HTTPS and was
    received over HTTPS. It may be unreachable from here, so it is used only after a health check,
    which delays no request.
    """

    def __init__(
        self, configured_nodes: dict[str, Node], ssl_context: ssl.SSLContext | None
    ) -> None:
        self._configured_nodes = configured_nodes
        self._ssl_context = ssl_context
        self._replicas_by_dataset: dict[str, list[Node]] = {}
        self._replicas_by_url: dict[str, Node] = {}

    def __reduce__(self) -> tuple[object, ...]:
        """A copy in another process checks the replicas again."""
        return ReplicaDirectory, (self._configured_nodes, self._ssl_context)

    def find_replica(self, dataset: str) -> Node | None:
        """Nodes rotate the list in each response, which spreads the queries."""
        replicas = self._replicas_by_dataset.get(dataset, [])
        return next((replica for replica in replicas if replica.is_healthy_replica()), None)

    def record_replicas(self, dataset: str, source: Node, header: str) -> None:
        if len(self._replicas_by_dataset) + len(self._replicas_by_url) > _MAX_ENTRY_COUNT:
            self._replicas_by_dataset, self._replicas_by_url = {}, {}
        replicas = [
            self._configured_nodes.get(url)
            or self._replicas_by_url.get(url)
            or Node(url, self._ssl_context)
            for url in header.split(",")[:_MAX_REPLICA_COUNT]
            if url in self._configured_nodes
            or (source.address.scheme == "https" and _SECURE_NODE_URL.fullmatch(url))
        ]
        self._replicas_by_dataset[dataset] = replicas
        for replica in replicas:
            self._replicas_by_url[replica.url] = replica
            replica.check_replica()
