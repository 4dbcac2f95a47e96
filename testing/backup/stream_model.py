"""Stream consumers, and the tables that any prefix of their commits must produce."""

import threading
import uuid
from collections import Counter
from dataclasses import dataclass
from typing import Any

import pyarrow as pa
from local_cluster import LocalCluster

import lockstep

PARTITION_COUNT = 3
BATCH_SIZE = 10
ACCOUNT_COUNT = 97
WINDOW_SIZE = 150
CLONE_INTERVAL_S = 3
IMPORT_INTERVAL_S = 2
COMMIT_INTERVAL_S = 0.1
SCHEMA = [
    "CREATE SCHEMA feed",
    "CREATE TABLE feed.events (part BIGINT, account BIGINT, id BIGINT)",
    "CREATE TABLE feed.recent (part BIGINT, account BIGINT, id BIGINT)",
    "CREATE TABLE feed.accounts (part BIGINT, account BIGINT, id BIGINT NOT NULL,"
    " PRIMARY KEY (part, account)) LATEST BY (id)",
    "CREATE TABLE feed.cloned (part BIGINT, account BIGINT, id BIGINT)",
    "CREATE TABLE feed.imported (part BIGINT, account BIGINT, id BIGINT)",
    "CREATE MATERIALIZED VIEW feed.totals AS SELECT part, sum(id) FROM feed.recent GROUP BY part",
    "CREATE POLICY tenant ON feed.events USING (part = lockstep_claim('part'))",
]

Row = tuple[int, ...]


@dataclass(frozen=True, order=True)
class Batch:
    """An acknowledged commit of ``BATCH_SIZE`` records from ``offset``."""

    version: int
    partition: int
    offset: int
    key: str


def generate_rows(partition: int, start_offset: int, end_offset: int) -> list[Row]:
    offsets = range(max(0, start_offset), end_offset)
    return [(partition, offset % ACCOUNT_COUNT, offset) for offset in offsets]


def create_table(rows: list[Row]) -> pa.Table:
    return pa.table(list(map(list, zip(*rows, strict=True))), names=["part", "account", "id"])


def commit_next_batch(client: lockstep.Client, partition: int) -> Batch | None:
    """Loads the batch at the stored position, or returns None if another consumer did."""
    position = client.list_positions("feed").get(str(partition))
    offset = position or 0
    end_offset = offset + BATCH_SIZE
    rows = create_table(generate_rows(partition, offset, end_offset))
    operations: list[lockstep.Operation] = [
        lockstep.Append("feed.events", rows),
        lockstep.Append("feed.recent", rows),
        lockstep.Delete("feed.recent", f"part = {partition} AND id < {end_offset - WINDOW_SIZE}"),
        lockstep.Upsert("feed.accounts", rows),
        lockstep.Advance("feed", str(partition), position, end_offset),
    ]
    # A random key leaves the position as the only protection against duplicates.
    key = uuid.uuid4().hex
    try:
        version = client.commit(key, operations, base_version="latest").version
    except lockstep.ConflictError:
        return None
    return Batch(version, partition, offset, key)


def read_rows(client: lockstep.Client, table: str, **selector: Any) -> list[Row]:
    rows = client.query(f"FROM feed.{table}", **selector).table.to_pylist()
    return sorted(tuple(map(int, row.values())) for row in rows)


class StreamModel:
    """The acknowledged commits of one warehouse."""

    def __init__(self) -> None:
        self.batches: list[Batch] = []
        self.conflict_counts: list[int] = []
        # The version of each clone's commit, and the version of its source.
        self.clones: list[tuple[int, int]] = [(0, 0)]
        self.import_versions: list[int] = []

    def copy_prefix(self, version: int) -> "StreamModel":
        model = StreamModel()
        model.batches = [batch for batch in self.batches if batch.version <= version]
        model.clones = [clone for clone in self.clones if clone[0] <= version]
        model.import_versions = [other for other in self.import_versions if other <= version]
        return model

    def run_consumer(self, client: lockstep.Client, partition: int, stop: threading.Event) -> None:
        conflict_count = 0
        while not stop.wait(COMMIT_INTERVAL_S):
            if batch := commit_next_batch(client, partition):
                self.batches.append(batch)
            else:
                conflict_count += 1
        self.conflict_counts.append(conflict_count)

    def run_cloner(self, client: lockstep.Client, stop: threading.Event) -> None:
        while not stop.wait(CLONE_INTERVAL_S):
            version = client.query("SELECT 1").version
            sql = f"CREATE OR REPLACE TABLE feed.cloned CLONE feed.accounts AT VERSION {version}"
            try:
                commit = client.commit(uuid.uuid4().hex, [lockstep.Sql(sql)])
            except lockstep.LockstepError as error:
                # A request to a frozen node can outlast the retention period.
                if error.code != "VERSION_EXPIRED":
                    raise
            else:
                self.clones.append((commit.version, version))

    def run_importer(self, cluster: LocalCluster, stop: threading.Event) -> None:
        """Keeps one file in its table, because compaction would merge several into its own."""
        while not stop.wait(IMPORT_INTERVAL_S):
            rows = create_table(generate_rows(len(self.import_versions) + 1, 0, BATCH_SIZE))
            self.import_versions.append(cluster.replace_by_import("feed.imported", rows))

    def compute_positions(self) -> dict[int, int]:
        positions: dict[int, int] = {}
        for batch in sorted(self.batches):
            assert batch.offset == positions.get(batch.partition, 0), f"gap or duplicate: {batch}"
            positions[batch.partition] = batch.offset + BATCH_SIZE
        return positions

    def generate_last_rows(self, count_per_partition: int) -> list[Row]:
        return sorted(
            row
            for partition, position in self.compute_positions().items()
            for row in generate_rows(partition, position - count_per_partition, position)
        )

    def generate_tables(self) -> dict[str, list[Row]]:
        recent_rows = self.generate_last_rows(WINDOW_SIZE)
        totals: Counter[int] = Counter()
        for partition, _, offset in recent_rows:
            totals[partition] += offset
        import_count = len(self.import_versions)
        return {
            "imported": generate_rows(import_count, 0, BATCH_SIZE if import_count else 0),
            "events": self.generate_last_rows(len(self.batches) * BATCH_SIZE),
            "recent": recent_rows,
            "totals": sorted(totals.items()),
            "accounts": self.generate_last_rows(ACCOUNT_COUNT),
            "cloned": self.copy_prefix(max(self.clones)[1]).generate_last_rows(ACCOUNT_COUNT),
        }

    def check_tables(self, client: lockstep.Client, **selector: Any) -> None:
        for table, expected_rows in self.generate_tables().items():
            rows = read_rows(client, table, **selector)
            assert rows == expected_rows, (
                f"feed.{table} at {selector=} has {len(rows)} rows, expected {len(expected_rows)};"
                f" differences: {sorted(set(rows) ^ set(expected_rows))[:10]}"
            )

    def check_latest_version(self, client: lockstep.Client) -> None:
        self.check_tables(client)
        positions = {int(name): value for name, value in client.list_positions("feed").items()}
        assert positions == self.compute_positions(), f"{positions=}, {self.compute_positions()=}"
