"""Tests of connection reuse and routing, against fake nodes that advertise one replica."""

import contextlib
import pickle
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from shutil import which

import pyarrow as pa
import pytest

import lockstep


class FakeNode(ThreadingHTTPServer):
    def __init__(self, tls: ssl.SSLContext | None) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}"
        self.advertised_url = self.url
        self.is_frozen = False
        self.is_impaired = False
        self.refusal_count = 0
        self.probes = threading.Semaphore(0)
        self.resumption = threading.Event()
        self.token_count = 0
        self.query_connections: set[socket.socket] = set()
        self.protocol_version: str | None = None


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: FakeNode

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.query_connections.add(self.connection)
        self.do_GET()

    def do_GET(self) -> None:
        self.server.token_count += "Authorization" in self.headers
        self.server.protocol_version = self.headers["Lockstep-Protocol"]
        if self.path == "/health":
            self.server.probes.release()
        elif self.server.refusal_count > 0:
            self.server.refusal_count -= 1
            self.send_error(503)
            return
        if self.server.is_frozen:
            self.server.resumption.wait()
        sink = pa.BufferOutputStream()
        pa.ipc.new_stream(sink, pa.schema([])).close()
        body = bytes(sink.getvalue())
        with contextlib.suppress(OSError):  # The client may have left a frozen node.
            self.send_body(body)

    def send_body(self, body: bytes) -> None:
        self.send_response_only(200)
        self.send_header("Lockstep-Version", str(self.server.server_port))
        self.send_header("Lockstep-Preferred-Nodes", self.server.advertised_url)
        if self.server.is_impaired:
            self.send_header("Lockstep-Node-Impaired", "true")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


NodeFactory = Callable[[ssl.SSLContext | None], FakeNode]


@pytest.fixture
def start_node() -> Iterator[NodeFactory]:
    nodes: list[FakeNode] = []

    def start_fake_node(tls: ssl.SSLContext | None) -> FakeNode:
        nodes.append(FakeNode(tls))
        threading.Thread(target=nodes[-1].serve_forever, args=(0.01,)).start()
        return nodes[-1]

    yield start_fake_node
    for node in nodes:
        node.resumption.set()
        node.shutdown()
        node.server_close()


def create_identity(path: Path) -> ssl.SSLContext:
    """Returns a server context with a new self-signed certificate, which it writes to `path`."""
    openssl = which("openssl", path=Path(sys.executable).parent) or "openssl"
    options = "req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    key_path = path.with_suffix(".key")
    command = [openssl, *options.split(), "-out", str(path), "-keyout", str(key_path)]
    subprocess.run(command, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(path, key_path)
    return context


def query_port(client: lockstep.Client) -> int:
    return client.query("SELECT 1 FROM fleet.events").version


def wait_until_routed(client: lockstep.Client, replica: FakeNode) -> None:
    deadline = time.monotonic() + 60
    while query_port(client) != replica.server_port:
        assert time.monotonic() < deadline


def test_declares_its_protocol_version(start_node: NodeFactory) -> None:
    node = start_node(None)

    lockstep.Client(node.url, "token").query("SELECT 1")

    assert node.protocol_version == "1"


def test_reuses_connection_until_the_node_closes_it(start_node: NodeFactory) -> None:
    node = start_node(None)
    client = lockstep.Client(node.url, "token", retry_timeout_s=0)
    for _ in range(3):
        client.query("SELECT 1")
    [connection] = node.query_connections

    connection.shutdown(socket.SHUT_RDWR)

    assert client.query("SELECT 1").version == node.server_port
    assert query_port(pickle.loads(pickle.dumps(client))) == node.server_port


def test_uses_verified_replica_until_it_freezes(start_node: NodeFactory, tmp_path: Path) -> None:
    identity = create_identity(tmp_path / "trusted.crt")
    entry, replica = start_node(identity), start_node(identity)
    entry.advertised_url = replica.url
    trust = ssl.create_default_context(cafile=tmp_path / "trusted.crt")
    client = lockstep.Client(entry.url, "token", request_timeout_s=3600, ssl_context=trust)
    wait_until_routed(client, replica)

    replica.is_frozen = True

    assert [query_port(client), query_port(client)] == [entry.server_port] * 2
    assert replica.token_count == 2


def test_leaves_a_frozen_node_until_it_answers_again(start_node: NodeFactory) -> None:
    nodes = {node.server_port: node for node in (start_node(None), start_node(None))}
    client = lockstep.Client([node.url for node in nodes.values()], "token", request_timeout_s=3600)
    frozen = nodes.pop(client.query("SELECT 1").version)
    [other] = nodes.values()

    frozen.is_frozen = True
    assert client.query("SELECT 1").version == other.server_port

    # Each refusal moves on to the next node, which is not the frozen one.
    other.refusal_count = 1
    assert client.query("SELECT 1").version == other.server_port
    assert frozen.token_count == 2

    frozen.resumption.set()
    deadline = time.monotonic() + 60
    while client.query("SELECT 1").version != frozen.server_port:
        other.refusal_count = 1
        assert time.monotonic() < deadline


def test_leaves_an_impaired_node_after_its_answer(start_node: NodeFactory) -> None:
    nodes = {node.server_port: node for node in (start_node(None), start_node(None))}
    client = lockstep.Client([node.url for node in nodes.values()], "token")
    impaired = nodes.pop(client.query("SELECT 1").version)

    impaired.is_impaired = True

    ports = [client.query("SELECT 1").version for _ in range(3)]
    assert ports == [impaired.server_port, *nodes, *nodes]


def test_keeps_a_request_while_no_other_node_answers(start_node: NodeFactory) -> None:
    nodes = {node.server_port: node for node in (start_node(None), start_node(None))}
    client = lockstep.Client([node.url for node in nodes.values()], "token", request_timeout_s=3600)
    current = nodes.pop(client.query("SELECT 1").version)
    [other] = nodes.values()
    current.is_frozen = other.is_frozen = True

    with ThreadPoolExecutor() as executor:
        result = executor.submit(client.query, "SELECT 1")
        # The second check of the other node follows the timeout of the first.
        has_checks = all(other.probes.acquire(timeout=60) for _ in range(2))
        current.resumption.set()

        assert has_checks
        assert result.result().version == current.server_port
    assert other.token_count == 0


@pytest.mark.parametrize(
    ("entry_name", "replica_name"),
    [("plain", "plain"), ("trusted", "plain"), ("plain", "trusted"), ("trusted", "untrusted")],
)
def test_sends_no_token_to_unverified_address(
    start_node: NodeFactory, tmp_path: Path, entry_name: str, replica_name: str
) -> None:
    identities = {
        name: create_identity(tmp_path / f"{name}.crt") for name in ("trusted", "untrusted")
    }
    entry, replica = (start_node(identities.get(name)) for name in (entry_name, replica_name))
    entry.advertised_url = replica.url
    trust = ssl.create_default_context(cafile=tmp_path / "trusted.crt")
    client = lockstep.Client(entry.url, "token", ssl_context=trust)

    assert {query_port(client) for _ in range(200)} == {entry.server_port}
    assert replica.token_count == 0
