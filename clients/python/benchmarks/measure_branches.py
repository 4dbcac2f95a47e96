"""Corrects half of a table on a branch beside late rows, and times the publication and a revert."""

import argparse
import threading
import time
import uuid
from datetime import datetime
from typing import Self

import pyarrow as pa
from harness import ROOT, start_cluster

import lockstep

RANGE = "event_time >= '2027-01-02' AND event_time < '2027-01-06'"
LATE_VEHICLE_ID = -1


def commit_sql(client: lockstep.Client, *statements: str, branch: str | None = None) -> int:
    operations = [lockstep.Sql(sql) for sql in statements]
    return client.commit(uuid.uuid4().hex, operations, branch=branch).version


def query_row(client: lockstep.Client, sql: str, branch: str | None = None) -> list[int]:
    return [column[0].as_py() for column in client.query(sql, branch=branch).table.columns]


class LateWriters:
    """Threads that each commit one late row and one current row, with a pause between commits."""

    def __init__(self, client: lockstep.Client, writer_count: int, is_keyed: bool) -> None:
        self.intervals_s: list[tuple[float, float]] = []
        self._client = client
        self._is_keyed = is_keyed
        self._stopped = threading.Event()
        self._threads = [threading.Thread(target=self._run_writer) for _ in range(writer_count)]

    def _run_writer(self) -> None:
        while not self._stopped.wait(0.2):
            first_id = (1 << 40) + (uuid.uuid4().int >> 68)
            rows = pa.table(
                {
                    "id": [first_id, first_id + 1],
                    "vehicle_id": [LATE_VEHICLE_ID, LATE_VEHICLE_ID - 1],
                    "event_time": [datetime(2027, 1, 3), datetime(2027, 1, 9)],
                }
            )
            write = (lockstep.Upsert if self._is_keyed else lockstep.Append)("c.events", rows)
            start_s = time.monotonic()
            self._client.commit(uuid.uuid4().hex, [write], base_version="latest")
            self.intervals_s.append((start_s, time.monotonic()))

    def list_latencies_ms(self, start_s: float, end_s: float) -> list[float]:
        """Returns the sorted latencies of the commits that overlap that time."""
        return sorted(
            1000 * (end - start)
            for start, end in self.intervals_s
            if end >= start_s and start <= end_s
        )

    def __enter__(self) -> Self:
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()


def create_events(client: lockstep.Client, row_count: int, is_keyed: bool) -> None:
    commit_sql(
        client,
        "DROP SCHEMA IF EXISTS c CASCADE",
        "CREATE SCHEMA c",
        f"""CREATE TABLE c.events {"PRIMARY KEY (id)" if is_keyed else ""} AS
        SELECT i AS id, i % 1000 AS vehicle_id, i % 20 AS tenant_id,
          TIMESTAMP '2027-01-01' + to_milliseconds(i * 691200000 // {row_count}) AS event_time,
          50 + hash(i) % 10000 / 5000 AS lat, 8 + hash(i + 1) % 10000 / 5000 AS lon,
          (hash(i + 2) % 3000)::BIGINT AS distance_m FROM range({row_count}) AS numbers(i)""",
    )


def measure_correction(client: lockstep.Client, options: argparse.Namespace, case: str) -> None:
    """In a case with "rewritten", compaction merges all late rows into the older files."""
    is_keyed = "keyed" in case
    create_events(client, options.rows, is_keyed)
    total_sql = "SELECT sum(distance_m) FROM c.events"
    with LateWriters(client, options.writers, is_keyed) as writers:
        time.sleep(2)
        idle_start_s = time.monotonic()
        time.sleep(options.idle_seconds)
        idle_end_s = time.monotonic()
        commit_sql(client, "CREATE BRANCH fix")
        update = f"UPDATE c.events SET distance_m = 2 * distance_m WHERE {RANGE}"
        commit_sql(client, update, branch="fix")
        if "rewritten" in case:
            commit_sql(client, "ALTER TABLE c.events CLUSTER BY (tenant_id, event_time)")
        expected_total = query_row(client, total_sql, branch="fix")
        time.sleep(0 if "at once" in case else options.audit_seconds)
        start_s = time.monotonic()
        publish = [lockstep.Sql("PUBLISH BRANCH fix KEEP NEW ROWS")]
        kept_row_count = client.commit(uuid.uuid4().hex, publish).kept_row_count
        end_s = time.monotonic()
        time.sleep(1)
    late_sql = f"SELECT count(*) FROM c.events WHERE vehicle_id = {LATE_VEHICLE_ID}"
    if query_row(client, late_sql) != [len(writers.intervals_s)]:
        raise RuntimeError(f"case={case} has lost or repeated a late row")
    if query_row(client, total_sql) != expected_total:
        raise RuntimeError(f"case={case} has a total other than {expected_total}")
    idle_ms = writers.list_latencies_ms(idle_start_s, idle_end_s)
    print(
        f"{case}: published in {1000 * (end_s - start_s):.0f} ms, {kept_row_count} rows kept; "
        f"other commits p99 {idle_ms[len(idle_ms) * 99 // 100]:.0f} ms before, "
        f"at most {max(writers.list_latencies_ms(start_s, end_s), default=0):.0f} ms meanwhile",
        flush=True,
    )


def measure_revert(client: lockstep.Client, row_count: int) -> None:
    create_events(client, row_count, is_keyed=False)
    version = commit_sql(client, "INSERT INTO c.events FROM c.events WHERE id < 1000")
    start_s = time.monotonic()
    commit_sql(client, f"REVERT VERSION {version}")
    duration_ms = 1000 * (time.monotonic() - start_s)
    if query_row(client, "SELECT count(*) FROM c.events") != [row_count]:
        raise RuntimeError(f"the revert of version={version} has left another row count")
    print(f"revert of 1,000 duplicates: {duration_ms:.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--writers", type=int, default=1)
    parser.add_argument("--idle-seconds", type=float, default=15)
    parser.add_argument("--audit-seconds", type=float, default=8)
    parser.add_argument("--case", action="append", help="words among: at once, rewritten, keyed")
    options, cluster_options = parser.parse_known_args()
    launcher = ROOT / "bin" / "lockstep"
    with start_cluster(launcher, ["--store-profile=s3", *cluster_options]) as cluster:
        client = lockstep.Client.from_cluster_directory(cluster.directory)
        for case in options.case or ["audited", "at once", "rewritten", "keyed"]:
            measure_correction(client, options, case)
        measure_revert(client, options.rows)


if __name__ == "__main__":
    main()
