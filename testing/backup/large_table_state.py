"""The structures of format 5: tiers, page and key indexes, shared file indexes and closed times."""

import datetime
import os
import signal
import time
from dataclasses import dataclass, field

from local_cluster import LocalCluster

import lockstep

# A key index needs files above 1 MiB, and a page index a table that exceeds the memory cache.
NODE_OPTIONS = ["--node-option=compacted-file-size=2MiB", "--node-option=memory-cache-size=8MiB"]
ALL_DUTIES = "--node-option=duties=query,ingest,sequencer,maintenance"
TENANT_COUNT = 100
ROWS_PER_DAY = 120_000
DAY_COUNT = 14
KEY_COUNT = 150_000
DELETED_TENANT = 37
COUNTER_TIMEOUT_S = 120
KEY_EXPRESSION = "(hash({}::BIGINT) >> 1)::BIGINT"
SCHEMA = [
    "CREATE SCHEMA large",
    "CREATE TABLE large.history (tenant BIGINT, day BIGINT, seen TIMESTAMP, noise BIGINT)"
    " CLUSTER BY (tenant, seen)",
    "CREATE MATERIALIZED VIEW large.totals AS"
    " SELECT tenant, count(*) AS row_count, sum(day) AS day_sum FROM large.history GROUP BY 1",
    "CREATE TABLE large.sessions (id BIGINT PRIMARY KEY, number BIGINT, note VARCHAR)",
]


def commit_sql(cluster: LocalCluster, key: str, *statements: str) -> int:
    operations = [lockstep.Sql(sql) for sql in statements]
    return cluster.create_client().commit(f"large-table-{key}", operations).version


def query_rows(cluster: LocalCluster, sql: str) -> list[tuple[int, ...]]:
    return [tuple(row.values()) for row in cluster.create_client().query(sql).table.to_pylist()]


def load_days(cluster: LocalCluster, days: range) -> None:
    """One row in 53 is days late, and one in 9,973 is years ahead."""
    for day in days:
        commit_sql(
            cluster,
            f"day-{day}",
            f"""INSERT INTO large.history SELECT i % {TENANT_COUNT}, {day},
                TIMESTAMP '2026-01-01' + to_seconds(i // 2 + 86400 * ({day} + CASE
                    WHEN i % 53 = 0 THEN -(i % 7) WHEN i % 9973 = 0 THEN 3000 ELSE 0 END)),
                (hash(i, {day}) >> 1)::BIGINT FROM range({ROWS_PER_DAY}) AS numbers(i)""",
        )


def check_history(cluster: LocalCluster, tenant: int, day_count: int) -> None:
    days = range(DAY_COUNT if tenant == DELETED_TENANT else 0, day_count)
    rows_per_day = ROWS_PER_DAY // TENANT_COUNT
    expected = [(rows_per_day * len(days), rows_per_day * sum(days))] if days else []
    for sql in (
        f"SELECT count(*) AS a, sum(day) AS b FROM large.history WHERE tenant = {tenant}"
        " AND abs(noise) >= 0 GROUP BY tenant",
        f"SELECT row_count, day_sum FROM large.totals WHERE tenant = {tenant}",
    ):
        actual = query_rows(cluster, sql)
        assert actual == expected, f"{sql}: {actual=}, {expected=}"


def check_session(cluster: LocalCluster, number: int) -> None:
    [(key,)] = query_rows(cluster, f"SELECT {KEY_EXPRESSION.format(number)}")
    actual = query_rows(cluster, f"SELECT number FROM large.sessions WHERE id = {key}")
    assert actual == [(number,)], f"{number=}, {actual=}"


def wait_for_counters(cluster: LocalCluster, day_count: int, *names: str) -> None:
    """Checks cold lookups until each of the node's counters ``names`` is positive."""
    deadline = time.monotonic() + COUNTER_TIMEOUT_S
    node = cluster.list_processes("node")[0]
    for index in range(KEY_COUNT):
        cluster.fetch_text(node, "/v1/cache/clear", b"")
        check_history(cluster, (DELETED_TENANT + index * 7) % TENANT_COUNT, day_count)
        check_session(cluster, index * 7919 % KEY_COUNT)
        lines = cluster.fetch_text(node, "/metrics").splitlines()
        counters = dict(line.rsplit(" ", 1) for line in lines if line.startswith("lockstep_"))
        unused_names = [name for name in names if float(counters[f"lockstep_{name}_total"]) == 0]
        if not unused_names:
            return
        assert time.monotonic() < deadline, f"{cluster.launcher}: {unused_names=}"
        time.sleep(0.5)


def write_clones(cluster: LocalCluster, key: str) -> None:
    """Above 16 entries a clone shares its source's file index, until maintenance adopts them."""
    commit_sql(cluster, f"{key}-source", "CREATE TABLE large.source (id BIGINT)")
    for number in range(40):
        commit_sql(cluster, f"{key}-{number}", f"INSERT INTO large.source VALUES ({number})")
    commit_sql(
        cluster,
        f"{key}-clones",
        "CREATE OR REPLACE TABLE large.clone CLONE large.source",
        "CREATE OR REPLACE TABLE large.history_clone CLONE large.history",
    )
    commit_sql(cluster, f"{key}-drop", "DROP TABLE large.source")


def leave_shared_indexes(cluster: LocalCluster) -> None:
    """Restarts the stopped ``cluster`` without maintenance, to clone again, and stops it."""
    cluster.run_command("cluster", "up", "--node-option=duties=query,ingest,sequencer")
    write_clones(cluster, "shared")
    cluster.stop_processes()


@dataclass
class LargeTableState:
    versions_by_time: dict[datetime.datetime, int] = field(default_factory=dict)

    def write_state(self, cluster: LocalCluster) -> None:
        commit_sql(cluster, "schema", *SCHEMA)
        commit_sql(
            cluster,
            "sessions",
            f"INSERT INTO large.sessions SELECT {KEY_EXPRESSION.format('i')}, i, md5(i::VARCHAR)"
            f" FROM range({KEY_COUNT}) AS numbers(i)",
        )
        load_days(cluster, range(DAY_COUNT))
        commit_sql(cluster, "delete", f"DELETE FROM large.history WHERE tenant = {DELETED_TENANT}")
        wait_for_counters(cluster, DAY_COUNT, "tier_merges", "page_selections", "key_index_lookups")
        self._close_time(cluster)
        write_clones(cluster, "adopted")

    def _close_time(self, cluster: LocalCluster) -> None:
        """Reads the current time while the store is frozen, and a commit waits for it."""
        client = cluster.create_client()
        client.query("SELECT 1", timestamp=datetime.datetime.now(datetime.UTC))
        pid = cluster.list_processes("store")[0]["pid"]
        os.kill(pid, signal.SIGSTOP)
        try:
            for _ in range(2):
                now = datetime.datetime.now(datetime.UTC)
                self.versions_by_time[now] = client.query("SELECT 1", timestamp=now).version
        finally:
            os.kill(pid, signal.SIGCONT)

    def check_timestamps(self, cluster: LocalCluster) -> None:
        for timestamp, expected in self.versions_by_time.items():
            actual = cluster.create_client().query("SELECT 1", timestamp=timestamp).version
            assert actual == expected, f"{timestamp=}, {actual=}, {expected=}"


def check_clones(cluster: LocalCluster) -> None:
    row_count = DAY_COUNT * (ROWS_PER_DAY - ROWS_PER_DAY // TENANT_COUNT)
    for sql, expected in {
        "SELECT id FROM large.clone ORDER BY id": [(number,) for number in range(40)],
        "SELECT count(*) FROM large.history_clone WHERE abs(noise) >= 0": [(row_count,)],
    }.items():
        actual = query_rows(cluster, sql)
        assert actual == expected, f"{sql}: {actual=}, {expected=}"


def check_indexes(cluster: LocalCluster) -> None:
    wait_for_counters(cluster, DAY_COUNT, "page_selections", "key_index_lookups")
    check_clones(cluster)


def check_later_maintenance(cluster: LocalCluster) -> None:
    """Merges new days with the old tiers, and lets cleanup delete all that the clones lack."""
    cluster.run_command("retention", "set", "10s")
    load_days(cluster, range(DAY_COUNT, 2 * DAY_COUNT))
    wait_for_counters(cluster, 2 * DAY_COUNT, "tier_merges", "adoption_steps", "deleted_objects")
    cluster.fetch_text(cluster.list_processes("node")[0], "/v1/cache/clear", b"")
    for tenant in range(TENANT_COUNT):
        check_history(cluster, tenant, 2 * DAY_COUNT)
    check_clones(cluster)
    cluster.run_command("verify")
