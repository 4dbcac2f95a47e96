"""The manual's ways to retry a commit, each with a lost response and with a conflict."""

import contextlib
import json
import os
import re
import select
import socket
import socketserver
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import psycopg
import pyarrow as pa
import pytest

import lockstep

ROOT = Path(__file__).parents[3]
LAUNCHER = ROOT / "bin" / "lockstep"
HTTP_COMMIT = b"POST /v1/commits"


class Proxy(socketserver.ThreadingTCPServer):
    """Forwards to a port. Each request with ``marker`` consumes the first of ``faults``."""

    daemon_threads = True

    def __init__(self, target_port: int, marker: bytes) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.target_port = target_port
        self.marker = marker
        self.port = self.server_address[1]
        self.url = f"http://127.0.0.1:{self.port}"
        # A function runs before the request is forwarded. None drops the request's response.
        self.faults: list[Callable[[], object] | None] = []

    def finish_request(self, request: Any, client_address: Any) -> None:
        drops_response = False
        with socket.create_connection(("127.0.0.1", self.target_port)) as node:
            while True:
                source = select.select([request, node], [], [])[0][0]
                data = source.recv(1 << 16)
                if not data or (source is node and drops_response):
                    return
                if source is request and self.marker in data and self.faults:
                    if fault := self.faults.pop(0):
                        fault()
                    drops_response = fault is None
                (request if source is node else node).sendall(data)


@contextlib.contextmanager
def start_proxy(target_port: int, marker: bytes) -> Iterator[Proxy]:
    with Proxy(target_port, marker) as proxy:
        threading.Thread(target=proxy.serve_forever, args=(0.01,)).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
    assert proxy.faults == []


class Cluster:
    def __init__(self, directory: Path) -> None:
        description = json.loads((directory / "cluster.json").read_text())
        (node,) = [process for process in description["processes"] if process["role"] == "node"]
        self.token: str = description["token"]
        self.http_port = urlsplit(node["url"]).port or 0
        self.pg_port: int = node["pg_port"]
        self.client = lockstep.Client.from_cluster_directory(directory)
        self._commit_count = 0

    def commit_sql(self, *statements: str) -> int:
        self._commit_count += 1
        operations = list(map(lockstep.Sql, statements))
        return self.client.commit(f"sql-{self._commit_count}", operations).version

    def add_rival_event(self) -> None:
        self.commit_sql("INSERT INTO fleet.events (vehicle_id, distance_m) VALUES (7, 100)")

    def read_distances(self, table: str = "events") -> list[int]:
        rows = self.client.query(f"SELECT distance_m FROM fleet.{table} ORDER BY 1").table
        return list(rows[0].to_pylist())


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cluster")
    options = ["--nodes", "1", "--catalog-nodes", "1"]
    try:
        subprocess.run([LAUNCHER, "cluster", "up", "--dir", directory, *options], check=True)
        started = Cluster(directory)
        started.commit_sql("CREATE SCHEMA fleet")
        yield started
    finally:
        subprocess.run([LAUNCHER, "cluster", "down", "--dir", directory], check=True)


@pytest.fixture(autouse=True)
def base_version(cluster: Cluster) -> int:
    return cluster.commit_sql(
        "CREATE OR REPLACE TABLE fleet.events"
        " (event_time TIMESTAMPTZ, vehicle_id BIGINT, distance_m BIGINT)",
        "CREATE OR REPLACE TABLE fleet.totals"
        " (vehicle_id BIGINT, distance_m BIGINT, event_count BIGINT)",
    )


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[Proxy]:
    with start_proxy(cluster.http_port, HTTP_COMMIT) as started:
        yield started


@pytest.fixture
def postgres_proxy(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> Iterator[Proxy]:
    for name in [name for name in os.environ if name.startswith("PG")]:
        monkeypatch.delenv(name)
    with start_proxy(cluster.pg_port, b"COMMIT") as started:
        monkeypatch.setenv("PGHOST", "127.0.0.1")
        monkeypatch.setenv("PGPORT", str(started.port))
        monkeypatch.setenv("PGUSER", "lockstep")
        monkeypatch.setenv("PGPASSWORD", cluster.token)
        monkeypatch.setenv("PGSSLMODE", "disable")
        yield started


def create_reader() -> Any:
    return pa.table({"vehicle_id": [7, 7], "distance_m": [1, 2]}).to_reader(max_chunksize=1)


def load_function(page: str, name: str) -> Any:
    text = (ROOT / "docs" / "guides" / page).read_text()
    (code,) = re.findall(rf"^def {name}\(.*?\n\n", text, re.M | re.S)
    names: dict[str, Any] = {"lockstep": lockstep, "psycopg": psycopg}
    exec(code, names)
    return names[name]


def lose_responses(proxy: Proxy, commit: Callable[[], object]) -> None:
    proxy.faults += [None] * 10  # The client also resends a request if a reused connection breaks.
    with pytest.raises(lockstep.OutcomeUnknownError):
        commit()
    proxy.faults.clear()


def test_commit(cluster: Cluster, proxy: Proxy, base_version: int) -> None:
    client = lockstep.Client(proxy.url, cluster.token, retry_timeout_s=0)
    operations = [lockstep.Overwrite("fleet.events", "true", create_reader())]
    cluster.add_rival_event()

    lose_responses(proxy, lambda: client.commit("commit-1", operations, base_version=base_version))
    with pytest.raises(lockstep.ConflictError):
        client.commit("commit-1", operations, base_version=base_version)
    new_base_version = client.open_snapshot().version
    lose_responses(
        proxy, lambda: client.commit("commit-2", operations, base_version=new_base_version)
    )

    assert client.commit("commit-2", operations, base_version=new_base_version).replayed
    assert cluster.read_distances() == [1, 2]


def test_run_transaction(cluster: Cluster, proxy: Proxy) -> None:
    client = lockstep.Client(proxy.url, cluster.token, retry_timeout_s=0)
    rebuild_totals = load_function("python-client.md", "rebuild_totals")
    reader = create_reader()
    proxy.faults += [cluster.add_rival_event]

    def build_operations(snapshot: lockstep.Snapshot) -> list[lockstep.Operation]:
        return [*rebuild_totals(snapshot), lockstep.Append("fleet.events", reader)]

    lose_responses(
        proxy, lambda: client.run_transaction("totals", build_operations, repeatable=True)
    )

    assert client.run_transaction("totals", build_operations, repeatable=True).replayed
    assert cluster.read_distances() == [1, 2, 100]
    assert cluster.read_distances("totals") == [100]


def test_run_transaction_that_is_not_repeatable(cluster: Cluster, proxy: Proxy) -> None:
    client = lockstep.Client(proxy.url, cluster.token, retry_timeout_s=0)
    restarted_client = lockstep.Client(proxy.url, cluster.token, retry_timeout_s=0)

    def build_operations(_: lockstep.Snapshot) -> list[lockstep.Operation]:
        return [lockstep.Append("fleet.events", create_reader())]

    lose_responses(proxy, lambda: client.run_transaction("events", build_operations))

    assert client.run_transaction("events", build_operations).replayed
    assert restarted_client.run_transaction("events", build_operations).replayed
    assert cluster.read_distances() == [1, 2]


def test_command_with_key(
    cluster: Cluster, proxy: Proxy, base_version: int, tmp_path: Path
) -> None:
    content = "vehicle_id,distance_m\n7,1\n7,2\n"
    (tmp_path / "file.csv").write_text(content)
    (tmp_path / "pipe.csv").symlink_to("/dev/stdin")

    def run_command(arguments: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [LAUNCHER, *arguments.split(), "--url", proxy.url],
            input=stdin,
            cwd=tmp_path,
            env={**os.environ, "LOCKSTEP_TOKEN": cluster.token},
            capture_output=True,
            text=True,
        )

    overwrite = "commit --overwrite fleet.events true"
    cluster.add_rival_event()
    piped = run_command(f"{overwrite} pipe.csv --key load-1 --base-version latest", content)
    assert "pipe.csv is not a readable file" in piped.stderr
    proxy.faults += [None]
    stale = run_command(f"{overwrite} file.csv --key load-1 --base-version {base_version}")
    assert "CONFLICT" in stale.stderr

    for arguments, stdin in [
        (f"{overwrite} file.csv --key load-2 --base-version latest", ""),
        ("sql --key insert-1", "INSERT INTO fleet.events (distance_m) VALUES (3)"),
    ]:
        proxy.faults += [None]
        assert [run_command(arguments, stdin).returncode for _ in range(2)] == [0, 0]
    assert cluster.read_distances() == [1, 2, 3]


def test_postgres_transaction_with_key(cluster: Cluster, postgres_proxy: Proxy) -> None:
    add_event = load_function("postgresql.md", "add_event")
    cluster.commit_sql("INSERT INTO fleet.totals VALUES (7, 0, 0)")
    postgres_proxy.faults += [
        lambda: cluster.commit_sql("UPDATE fleet.totals SET event_count = event_count + 100"),
        None,
    ]

    with pytest.raises(psycopg.errors.SerializationFailure):
        add_event("event-1")
    with pytest.raises(psycopg.OperationalError, match="connection"):
        add_event("event-2")

    assert add_event("event-2") == cluster.client.find_outcome("event-2").version
    assert cluster.read_distances() == [70]
    assert cluster.client.query("SELECT event_count FROM fleet.totals").table[0][0].as_py() == 101


def test_postgres_copy_with_key(cluster: Cluster, postgres_proxy: Proxy) -> None:
    def copy_rows(distances: Iterator[int]) -> None:
        with (
            psycopg.connect(options="-c lockstep.idempotency_key=copy") as connection,
            connection.cursor().copy("COPY fleet.events (distance_m) FROM STDIN") as copy,
        ):
            for distance in distances:
                copy.write_row([distance])

    distances = iter([1, 2])
    postgres_proxy.faults += [None]

    with pytest.raises(psycopg.OperationalError, match="connection"):
        copy_rows(distances)
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        copy_rows(distances)
    copy_rows(iter([1, 2]))

    assert cluster.read_distances() == [1, 2]


def test_postgres_copy_after_conflict(cluster: Cluster, postgres_proxy: Proxy) -> None:
    def replace_rows(key: str, distances: Iterator[int]) -> None:
        with psycopg.connect(options=f"-c lockstep.idempotency_key={key}") as connection:
            connection.execute("DELETE FROM fleet.events")
            with connection.cursor().copy("COPY fleet.events (distance_m) FROM STDIN") as copy:
                for distance in distances:
                    copy.write_row([distance])

    distances = iter([1, 2])
    postgres_proxy.faults += [cluster.add_rival_event, None]

    with pytest.raises(psycopg.errors.SerializationFailure):
        replace_rows("replace-1", distances)
    assert cluster.read_distances() == [100]
    with pytest.raises(psycopg.OperationalError, match="connection"):
        replace_rows("replace-2", iter([1, 2]))
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        replace_rows("replace-2", distances)
    replace_rows("replace-2", iter([1, 2]))

    assert cluster.read_distances() == [1, 2]
