"""Backs up a loaded cluster under faults, deletes its disks, and checks restored backups."""

import argparse
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

from local_cluster import IMPORT_BUCKET, LocalCluster
from stream_model import PARTITION_COUNT, SCHEMA, StreamModel, read_rows

import lockstep

BACKUP_URI = "s3://backups/test"
BACKUP_INTERVAL_S = 10
RETENTION_S = 20
# Longer than the three periods within which the frozen backup's version must expire.
LONG_FREEZE_S = 70
SHORT_FREEZE_S = 15
BACKUP_TIMEOUT_S = 180
RESTART_DELAY_S = 3
MIN_COPIED_OBJECT_COUNT = 10
RESUMED_BATCH_COUNT = 60
CONSUMERS_PER_PARTITION = 2
OUTCOME_SAMPLE_SIZE = 50
TENANT_PARTITION = 1
BENCH_REQUESTS_FAILED = 3
# At --scale 1, all tables together exceed the limit of table references in a statement.
TABLES_PER_CHECKSUM_QUERY = 100

Task = Callable[[threading.Event], None]


def print_progress(message: str) -> None:
    print(time.strftime("%T"), message, flush=True)


def wait_until(condition: Callable[[], bool], description: str, interval_s: float) -> None:
    deadline = time.monotonic() + BACKUP_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"no {description} within {BACKUP_TIMEOUT_S} s"
        time.sleep(interval_s)


@contextmanager
def run_tasks(tasks: list[Task]) -> Iterator[None]:
    stop = threading.Event()
    with ThreadPoolExecutor(len(tasks)) as executor:
        futures = [executor.submit(task, stop) for task in tasks]
        try:
            yield
        finally:
            stop.set()
    for future in futures:
        future.result()


def create_writers(cluster: LocalCluster, model: StreamModel) -> list[Task]:
    partitions = list(range(PARTITION_COUNT)) * CONSUMERS_PER_PARTITION
    return [
        partial(model.run_cloner, cluster.create_client()),
        partial(model.run_importer, cluster),
        *(partial(model.run_consumer, cluster.create_client(), index) for index in partitions),
    ]


def compute_checksums(client: lockstep.Client, **selector: Any) -> list[Any]:
    """Returns the row count and checksum of every table, including the benchmark's."""
    tables = client.query("FROM information_schema.tables", **selector).table.to_pylist()
    names = sorted(f"{table['table_schema']}.{table['table_name']}" for table in tables)
    checksums = []
    for start_index in range(0, len(names), TABLES_PER_CHECKSUM_QUERY):
        sql = " UNION ALL ".join(
            f"SELECT '{name}' AS name, count(*) AS row_count, sum(hash(t))::VARCHAR AS checksum"
            f" FROM {name} t"
            for name in names[start_index : start_index + TABLES_PER_CHECKSUM_QUERY]
        )
        checksums += client.query(f"{sql} ORDER BY name", **selector).table.to_pylist()
    return checksums


class BackupTest:
    def __init__(self, options: argparse.Namespace, exit_stack: ExitStack) -> None:
        self.options = options
        self.exit_stack = exit_stack
        self.backup_store, self.original, self.restored = self.clusters = [
            LocalCluster(options.launcher, options.dir / name)
            for name in ("backup-store", "original", "restored")
        ]
        for cluster in self.clusters:
            exit_stack.callback(cluster.stop_processes)
        self.model = StreamModel()
        self.backup_versions: set[int] = set()
        self.checksums_by_version: dict[int, list[Any]] = {}

    def start_cluster(self, cluster: LocalCluster, *arguments: str) -> None:
        if self.options.base_port:
            base_port = self.options.base_port + 1000 * self.clusters.index(cluster)
            arguments += (f"--base-port={base_port}",)
        cluster.run_command("cluster", "up", "--jvm-option=-Xmx2g", *arguments)

    def list_node_options(self) -> list[str]:
        return [
            "--node-option=disable=warm_up",
            f"--node-option=import-prefixes=s3://{IMPORT_BUCKET}/",
            *self.backup_store.list_backup_options(),
        ]

    def create_warehouse(self) -> None:
        self.start_cluster(
            self.backup_store, "--nodes=0", "--catalog-nodes=1", "--store-profile=s3"
        )
        options = ["--nodes=3", "--store-profile=s3", f"--retention={RETENTION_S}s"]
        self.start_cluster(self.original, *options, *self.list_node_options())
        client = self.original.create_client()
        client.commit("schema", [lockstep.Sql(sql) for sql in SCHEMA])
        with run_tasks(create_writers(self.original, self.model)):
            wait_until(lambda: len(self.model.clones) > 1, "clone", 0.1)
            wait_until(lambda: bool(self.model.import_versions), "import", 0.1)
            self.original.run_command("tag", "create", "start")
        self.tagged_version = client.query("SELECT 1", tag="start").version
        (self.tenant,) = self.original.read_records(
            "token", "create", "tenant", "--read=*", f"--claim=part={TENANT_PARTITION}"
        )
        schedule = [f"--every={BACKUP_INTERVAL_S}s", f"--keep={self.options.keep_s}s"]
        self.original.run_command("backup", "schedule", BACKUP_URI, *schedule)

    def list_backups(self, node: Any) -> list[int]:
        body = json.loads(self.original.fetch_text(node, f"/v1/backups?uri={BACKUP_URI}"))
        return [backup["version"] for backup in body["backups"]]

    def record_checksums(self, stop: threading.Event) -> None:
        client = self.original.create_client()
        nodes = itertools.cycle(self.original.list_processes("node"))
        while not stop.wait(1):
            with suppress(OSError):  # The node is killed or frozen.
                self.backup_versions.update(self.list_backups(next(nodes)))
            version = max(self.backup_versions, default=None)
            if version is not None and version not in self.checksums_by_version:
                try:
                    self.checksums_by_version[version] = compute_checksums(client, version=version)
                except lockstep.LockstepError as error:
                    if error.code != "VERSION_EXPIRED":
                        raise

    def read_last_backup_time(self, node: Any) -> float:
        metrics = self.original.fetch_text(node, "/metrics")
        match = re.search(r"^lockstep_last_backup_seconds (\S+)", metrics, re.MULTILINE)
        return float(match[1]) if match else 0

    def count_backup_puts(self) -> int:
        return int(self.backup_store.fetch_store_stats()["requests"]["PUT"])

    def wait_for_copying_node(self) -> Any:
        """Waits until one backup completes and the next one writes, and returns their node."""
        nodes = self.original.list_processes("node")
        start_time = time.time()
        wait_until(lambda: max(map(self.read_last_backup_time, nodes)) > start_time, "backup", 0.5)
        node = max(nodes, key=self.read_last_backup_time)
        put_count = self.count_backup_puts() + MIN_COPIED_OBJECT_COUNT
        wait_until(lambda: self.count_backup_puts() >= put_count, "copied object", 0.02)
        return node

    def kill_node(self, node: Any) -> None:
        print_progress(f"Killing {node['name']}")
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(RESTART_DELAY_S)
        self.original.run_command("cluster", "start", node["name"])

    def freeze_node(self, duration_s: int, node: Any) -> None:
        print_progress(f"Freezing {node['name']} for {duration_s} s")
        os.kill(node["pid"], signal.SIGSTOP)
        try:
            time.sleep(duration_s)
        finally:
            os.kill(node["pid"], signal.SIGCONT)

    def is_original_ready(self) -> bool:
        command = self.original.build_command("cluster", "status")
        return subprocess.run(command, capture_output=True).returncode == 0

    def run_load(self) -> list[int]:
        """Returns the versions of the backups that the schedule has not pruned."""
        command = self.original.build_command(
            "bench",
            f"--scale={self.options.scale}",
            f"--duration={self.options.duration_s}s",
            *("--warm-up=5s", "--history-rows=300000", "--preload-window=1m", "--long-query=10s"),
        )
        with (self.options.dir / "bench.log").open("w") as log:
            bench = self.exit_stack.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.exit_stack.callback(bench.kill)
        faults: Iterator[Callable[[Any], None]] = itertools.cycle(
            [
                self.kill_node,
                partial(self.freeze_node, LONG_FREEZE_S),
                self.kill_node,
                partial(self.freeze_node, SHORT_FREEZE_S),
            ]
        )
        with run_tasks([self.record_checksums, *create_writers(self.original, self.model)]):
            while (node := self.wait_for_copying_node()) and bench.poll() is None:
                next(faults)(node)
                wait_until(self.is_original_ready, "ready cluster", 1)
            # Pruning stops, so that the listed backups still exist when they are restored.
            schedule = [f"--every={BACKUP_INTERVAL_S}s", "--keep=1d"]
            self.original.run_command("backup", "schedule", BACKUP_URI, *schedule)
            node = self.wait_for_copying_node()
        assert bench.returncode in (0, BENCH_REQUESTS_FAILED), f"{bench.returncode=}; see bench.log"
        self.model.check_latest_version(self.original.create_client())
        print_progress(self.original.run_command("backup", "verify", BACKUP_URI))
        versions = self.list_backups(node)
        assert min(self.backup_versions) < min(versions), f"no backup was pruned: {versions=}"
        print_progress(
            f"{len(self.model.batches)} batches, {sum(self.model.conflict_counts)} conflicts,"
            f" {len(self.model.clones) - 1} clones, {len(self.backup_versions | set(versions))}"
            f" backups, {len(versions)} retained; {bench.returncode=}"
        )
        return versions

    def check_backup(self, version: int) -> None:
        options = ["--nodes=0", "--catalog-nodes=1", *self.list_node_options()]
        self.start_cluster(self.restored, *options)
        self.restored.run_command("backup", "restore", BACKUP_URI, f"--at-version={version}")
        self.restored.stop_processes()
        self.start_cluster(self.restored, "--nodes=1")
        client = self.restored.create_client()
        model = self.model.copy_prefix(version)
        model.check_latest_version(client)
        model.copy_prefix(self.tagged_version).check_tables(client, tag="start")
        checksums = compute_checksums(client)
        for actual, expected in zip(checksums, self.checksums_by_version[version], strict=True):
            assert actual == expected, f"{version=}, {actual=}, {expected=}"
        self.check_outcomes(client, version)
        self.check_tenant(model)

        restored_positions = model.compute_positions()
        batch_count = len(model.batches) + RESUMED_BATCH_COUNT
        with run_tasks(create_writers(self.restored, model)):
            wait_until(lambda: len(model.batches) >= batch_count, "resumed consumer", 0.1)
        model.check_latest_version(client)
        self.restored.run_command("verify")
        print_progress(
            f"Backup {version} is correct: {len(checksums)} tables,"
            f" {sum(table['row_count'] for table in checksums)} rows;"
            f" consumers resumed from {restored_positions} to {model.compute_positions()}"
        )
        self.restored.stop_processes()
        shutil.rmtree(self.restored.directory)

    def check_outcomes(self, client: lockstep.Client, version: int) -> None:
        batches = sorted(self.model.batches, key=lambda batch: abs(batch.version - version))
        for batch in batches[:OUTCOME_SAMPLE_SIZE] + batches[-OUTCOME_SAMPLE_SIZE:]:
            outcome = client.find_outcome(batch.key)
            expected = (
                ("committed", batch.version) if batch.version <= version else ("absent", None)
            )
            assert (outcome.state, outcome.version) == expected, f"{version=}, {batch=}, {outcome=}"

    def check_tenant(self, model: StreamModel) -> None:
        self.restored.run_command("token", "enable", self.tenant["id"])
        rows = read_rows(self.restored.create_client(self.tenant["token"]), "events")
        expected = [row for row in model.generate_tables()["events"] if row[0] == TENANT_PARTITION]
        assert rows == expected, f"the tenant read {len(rows)} rows, expected {len(expected)}"

    def run_test(self) -> None:
        self.create_warehouse()
        versions = [version for version in self.run_load() if version in self.checksums_by_version]
        self.original.kill_processes()
        self.original.stop_processes()
        shutil.rmtree(self.original.directory / "data")
        restore_count = self.options.restore_count
        assert len(versions) >= restore_count, f"{versions=} has fewer than {restore_count=}"
        for index in range(restore_count):
            self.check_backup(versions[index * (len(versions) - 1) // max(1, restore_count - 1)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", type=Path, required=True, help="the path of bin/lockstep")
    parser.add_argument("--dir", type=Path, required=True, help="a new directory for the clusters")
    parser.add_argument("--base-port", type=int, help="the first of 3,000 free ports")
    parser.add_argument("--scale", type=float, default=0.1, help="of the reference load")
    parser.add_argument("--duration-s", type=int, default=240, help="of the benchmark")
    parser.add_argument("--keep-s", type=int, default=150, help="the age of pruned backups")
    parser.add_argument("--restore-count", type=int, default=3, help="backups to restore")
    options = parser.parse_args()
    options.dir.mkdir(parents=True)
    with ExitStack() as exit_stack:
        BackupTest(options, exit_stack).run_test()


if __name__ == "__main__":
    main()
