"""Upgrades a cluster by the steps of the manual while the previous clients use it.

Usage: upgrade_under_load.py PREVIOUS_COMMIT PREVIOUS_TREE CURRENT_TREE CLUSTER_DIRECTORY

The previous release's Python client must be on PYTHONPATH.
"""

import contextlib
import csv
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg
import pyarrow as pa

import lockstep


@dataclass(frozen=True)
class Release:
    python_directory: str
    # What its clients report for a committed key, when they repeat its rows and when they do not.
    java_retry_outcome: str
    python_retry_outcomes: list[str]
    postgres_retry_state: str | None


# The clients of the first two releases send the same lookups, which a node must refuse.
REFUSAL = "INVALID_REQUEST"
RELEASES = {
    "a850cde": Release("python", REFUSAL, [REFUSAL, REFUSAL], "55000"),
    "989b95bc": Release("clients/python", REFUSAL, [REFUSAL, REFUSAL], None),
    "1439f83f": Release("clients/python", "true", ["True", "IDEMPOTENCY_KEY_REUSED"], None),
    "c69b73ef": Release("clients/python", "true", ["True", "IDEMPOTENCY_KEY_REUSED"], None),
    "b2c60c28": Release("clients/python", "true", ["True", "IDEMPOTENCY_KEY_REUSED"], None),
    "32dfeac3": Release("clients/python", "true", ["True", "IDEMPOTENCY_KEY_REUSED"], None),
    "802017d4": Release("clients/python", "true", ["True", "IDEMPOTENCY_KEY_REUSED"], None),
}
RELEASE = RELEASES[sys.argv[1]]
PREVIOUS_TREE, CURRENT_TREE, CLUSTER_DIRECTORY = map(Path, sys.argv[2:])
PREVIOUS_NODE_CONFIG = CLUSTER_DIRECTORY / "previous-node.properties"
NODE_NAMES = ["node-0", "node-1"]
CATALOG_NAMES = [f"catalog-{index}" for index in range(3)]
STORE_NAMES = [f"store-{index}" for index in range(3)]
# Covers the ports of all nodes from the first, and those of all stores and catalog members.
PORT_RANGE_LENGTH = 112
WRITER_COUNT = 6
READER_COUNT = 3
PHASE_DURATION_S = 10
RETRY_TIMEOUT_S = 600
SCHEMA = [
    "CREATE SCHEMA up",
    "CREATE TABLE up.events (writer INT, batch INT)",
    "CREATE TABLE up.offsets (writer INT PRIMARY KEY, batch INT)",
    "CREATE TABLE up.totals (writer INT, total INT)",
    "CREATE TABLE up.jobs (batch INT)",
]
CHECK_SQL = """
    SELECT e.writer, count(*) AS row_count, sum(e.batch)::BIGINT AS batch_sum, o.batch, t.total
    FROM up.events e LEFT JOIN up.offsets o ON o.writer = e.writer
    LEFT JOIN up.totals t ON t.writer = e.writer GROUP BY ALL"""
JAVA_JOB = """
import dev.lockstep.client.*;
import dev.lockstep.input.*;

void main(String[] arguments) throws IOException {
  try (var client = LockstepClient.create(ClientConfig.fromClusterDirectory(Path.of(".")))) {
    for (String batch : arguments) {
      try {
        IO.println(client.runTransaction("java-" + batch, transaction -> {
          var rows = MemoryRows.of(List.of(Map.of("batch", Integer.valueOf(batch))));
          transaction.append("up.jobs", rows);
          transaction.executeSql("INSERT INTO up.jobs SELECT -max(batch) FROM up.jobs");
        }).replayed());
      } catch (dev.lockstep.common.LockstepException e) {
        IO.println(e.getCode());
      }
    }
  }
}
"""
PYTHON_JOB = """
import sys, lockstep, pyarrow
client = lockstep.Client.from_cluster_directory(".")
for batch in sys.argv[1:]:
    operations = [lockstep.Append("up.jobs", pyarrow.table({"batch": [int(batch)]}))]
    try:
        print(client.run_transaction("python", lambda _: operations).replayed)
    except lockstep.LockstepError as error:
        print(error.code)
"""


def run_program(*command: str | Path, **environment: str) -> str:
    return subprocess.check_output(
        command, cwd=CLUSTER_DIRECTORY, env=os.environ | environment, text=True
    )


def run_lockstep(tree: Path, *arguments: str) -> str:
    return run_program(tree / "bin/lockstep", *arguments, "--dir", CLUSTER_DIRECTORY)


def run_previous_java_job(*batches: str) -> list[str]:
    (CLUSTER_DIRECTORY / "Job.java").write_text(JAVA_JOB)
    class_path = PREVIOUS_TREE / ".tools/runtime/lib/*"
    return run_program("java", "-cp", class_path, "Job.java", *batches).split()


def run_python_job(client_directory: Path, *batches: str) -> list[str]:
    command = [sys.executable, "-c", PYTHON_JOB, *batches]
    return run_program(*command, PYTHONPATH=str(client_directory / "src")).split()


def read_cluster() -> Any:
    return json.loads((CLUSTER_DIRECTORY / "cluster.json").read_text())


def reserve_ports(exit_stack: contextlib.ExitStack) -> None:
    """Keeps concurrent tests off the ports of stopped processes, as ``LoopbackPorts`` does."""
    for process in read_cluster()["processes"]:
        if process["name"] not in (NODE_NAMES[0], STORE_NAMES[0]):
            continue
        first_port = int(process["url"].rpartition(":")[2])
        for port in range(first_port, first_port + PORT_RANGE_LENGTH):
            reservation = exit_stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            with contextlib.suppress(OSError):  # It is reserved already.
                reservation.bind(("127.0.0.1", port))


def list_nodes() -> list[Any]:
    return [process for process in read_cluster()["processes"] if process["role"] == "node"]


def create_client(token: str | None = None) -> lockstep.Client:
    urls = [node["url"] for node in list_nodes()]
    return lockstep.Client(urls, token or read_cluster()["token"], retry_timeout_s=RETRY_TIMEOUT_S)


def run_postgres_job() -> tuple[str | None, str | None]:
    """Runs a keyed transaction, and returns any error's SQLSTATE and the committed version."""
    state = None
    with psycopg.connect(
        host="127.0.0.1",
        port=list_nodes()[0]["pg_port"],
        user="lockstep",
        password=read_cluster()["token"],
        options="-c lockstep.idempotency_key=postgres",
    ) as connection:
        try:
            with connection.transaction():
                connection.execute("INSERT INTO up.jobs VALUES (%s)", [-10])
                connection.execute("INSERT INTO up.jobs VALUES (-20)")
        except psycopg.Error as error:
            state = error.sqlstate
        return state, connection.info.parameter_status("lockstep.committed_version")


def create_token(name: str) -> dict[str, str]:
    output = run_lockstep(PREVIOUS_TREE, "token", "create", name, "--read=up", "--format=csv")
    return next(csv.DictReader(output.splitlines()))


def read_jobs(token: str | None = None, **selector: Any) -> list[int]:
    result = create_client(token).query("FROM up.jobs ORDER BY batch", **selector)
    return list(result.table["batch"].to_pylist())


def is_running(pid: int) -> bool:
    state = subprocess.run(["ps", "-o", "state=", "-p", str(pid)], capture_output=True).stdout
    return state.strip() not in (b"", b"Z")


def stop_processes(*names: str) -> None:
    for process in read_cluster()["processes"]:
        if process["name"] in names:
            os.kill(process["pid"], signal.SIGTERM)
            while is_running(process["pid"]):
                time.sleep(0.1)


def start_upgraded_processes(*names: str) -> None:
    """Starts ``names`` with the current release, and waits until they are ready."""
    for name in names:
        run_lockstep(CURRENT_TREE, "cluster", "start", name)
    status = [str(CURRENT_TREE / "bin/lockstep"), "cluster", "status", f"--dir={CLUSTER_DIRECTORY}"]
    deadline = time.monotonic() + RETRY_TIMEOUT_S / 2
    while True:
        output = subprocess.run(status, capture_output=True, text=True).stdout
        states = dict(line.split()[:2] for line in output.splitlines())
        if all(states[name] == "ready" for name in names):
            break
        assert time.monotonic() < deadline, output
    print("Upgraded", *names, flush=True)


def upgrade_processes() -> None:
    stop_processes(*NODE_NAMES)
    for name in CATALOG_NAMES:
        stop_processes(name)
        start_upgraded_processes(name)
    stop_processes(*STORE_NAMES)
    start_upgraded_processes(*STORE_NAMES)
    start_upgraded_processes(*NODE_NAMES)


def check_previous_node_is_refused() -> None:
    stop_processes(*NODE_NAMES)
    result = subprocess.run(
        [PREVIOUS_TREE / "bin/lockstep", "node", "--config", PREVIOUS_NODE_CONFIG],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=RETRY_TIMEOUT_S / 2,
    )
    assert result.returncode != 0
    assert "is not supported by this release" in result.stdout, result.stdout


def restart_cluster() -> None:
    """Restarts all processes from their disks, with node configs that have no ``retention``."""
    run_lockstep(CURRENT_TREE, "cluster", "down")
    path = CLUSTER_DIRECTORY / "settings.json"
    settings = json.loads(path.read_text())
    settings["options"]["node_options"].pop("retention", None)
    path.write_text(json.dumps(settings))
    run_lockstep(CURRENT_TREE, "cluster", "up")


class Load:
    """Writers that commit consecutive batches to three tables, and readers that check them."""

    def __init__(self) -> None:
        self.acknowledged_batches = [0] * WRITER_COUNT
        self.stop_event = threading.Event()

    def run_writer(self, writer: int) -> list[int]:
        client = create_client()
        versions: list[int] = []
        while not self.stop_event.is_set():
            versions.append(commit_batch(client, writer, len(versions) + 1).version)
            self.acknowledged_batches[writer] = len(versions)
        return versions

    def run_reader(self) -> int:
        read_count = 0
        while not self.stop_event.is_set():
            self.check_latest_version()
            read_count += 1
        return read_count

    def check_latest_version(self) -> None:
        minimum_batches = list(self.acknowledged_batches)
        batches = [0] * WRITER_COUNT
        for row in create_client().query(CHECK_SQL).table.to_pylist():
            assert row["row_count"] == row["batch"], row
            assert row["batch_sum"] == row["total"], row
            batches[row["writer"]] = row["batch"]
        assert all(map(int.__ge__, batches, minimum_batches)), f"{batches=}, {minimum_batches=}"


def commit_batch(client: lockstep.Client, writer: int, batch: int) -> lockstep.CommitResult:
    rows = pa.table({"writer": [writer], "batch": [batch]})
    totals = pa.table({"writer": [writer], "total": [batch * (batch + 1) // 2]})
    operations: list[lockstep.Operation] = [
        lockstep.Append("up.events", rows),
        lockstep.Upsert("up.offsets", rows),
        lockstep.Overwrite("up.totals", f"writer = {writer}", totals),
    ]
    return client.commit(f"{writer}-{batch}", operations, base_version="latest")


def upgrade_cluster() -> None:
    load = Load()
    with ThreadPoolExecutor(WRITER_COUNT + READER_COUNT) as executor:
        writers = [executor.submit(load.run_writer, writer) for writer in range(WRITER_COUNT)]
        readers = [executor.submit(load.run_reader) for _ in range(READER_COUNT)]
        try:
            time.sleep(2 * PHASE_DURATION_S)
            previous_commit_count = sum(load.acknowledged_batches)
            upgrade_processes()
            time.sleep(2 * PHASE_DURATION_S)
        finally:
            load.stop_event.set()
    check_previous_node_is_refused()
    restart_cluster()
    load.check_latest_version()
    client = create_client()
    for writer, versions in enumerate(writers):
        for batch, version in enumerate(versions.result(), start=1):
            assert commit_batch(client, writer, batch) == lockstep.CommitResult(version, True)
    commit_count = sum(load.acknowledged_batches)
    read_count = sum(reader.result() for reader in readers)
    assert 0 < previous_commit_count < commit_count
    print(f"Checked {read_count} reads and {commit_count} commits, {previous_commit_count} before")


def check_upgraded_settings() -> None:
    url = list_nodes()[0]["url"]
    headers = {"Authorization": f"Bearer {read_cluster()['token']}"}
    with urllib.request.urlopen(urllib.request.Request(f"{url}/metrics", headers=headers)) as body:
        assert b"\nlockstep_witnesses_enabled 1" in body.read()
    print(run_lockstep(CURRENT_TREE, "retention", "show"))
    print(run_lockstep(CURRENT_TREE, "verify"))


def check_client_retries() -> None:
    outcomes = run_previous_java_job("1", "2", "2")
    assert outcomes == [RELEASE.java_retry_outcome, "false", RELEASE.java_retry_outcome], outcomes
    outcomes = run_python_job(PREVIOUS_TREE / RELEASE.python_directory, "0", "9")
    assert outcomes == RELEASE.python_retry_outcomes, outcomes
    outcomes = run_python_job(CURRENT_TREE / "clients/python", "0", "9")
    assert outcomes == ["True", "IDEMPOTENCY_KEY_REUSED"], outcomes


def check_token_is_revoked(token: str) -> None:
    try:
        read_jobs(token)
    except lockstep.LockstepError as error:
        if error.code != "UNAUTHENTICATED":
            raise
    else:
        raise AssertionError("a revoked token can read after the upgrade")


def main() -> None:
    CLUSTER_DIRECTORY.mkdir()
    options = ["--store-nodes=3", "--store-profile=s3", "--jvm-option=-Xmx1g"]
    reservations = contextlib.ExitStack()
    try:
        run_lockstep(PREVIOUS_TREE, "cluster", "up", *options)
        reserve_ports(reservations)
        shutil.copy(CLUSTER_DIRECTORY / "config/node-0.properties", PREVIOUS_NODE_CONFIG)
        create_client().commit("schema", [lockstep.Sql(sql) for sql in SCHEMA])
        assert run_previous_java_job("1") == ["false"]
        run_lockstep(PREVIOUS_TREE, "tag", "create", "first-job")
        assert run_python_job(PREVIOUS_TREE / RELEASE.python_directory, "0") == ["False"]
        postgres_state, postgres_version = run_postgres_job()
        assert postgres_state is None
        valid_token, revoked_token = create_token("valid"), create_token("revoked")
        run_lockstep(PREVIOUS_TREE, "token", "revoke", revoked_token["id"])

        upgrade_cluster()

        check_client_retries()
        assert run_postgres_job() == (RELEASE.postgres_retry_state, postgres_version)
        assert read_jobs(valid_token["token"]) == [-20, -10, -2, -1, 0, 1, 2]
        assert read_jobs(tag="first-job") == [-1, 1]
        check_token_is_revoked(revoked_token["token"])
        check_upgraded_settings()
    finally:
        run_lockstep(CURRENT_TREE, "cluster", "down")
        reservations.close()


if __name__ == "__main__":
    main()
