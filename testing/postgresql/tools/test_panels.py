"""Replays the traffic of the Grafana example: six panels on separate connections and nodes."""

import itertools
import json
import os
import random
import re
import signal
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import psycopg
import pytest

from differential.servers import Node, read_nodes, run_cluster_command
from tools.support import ROOT_DIRECTORY, run_ingest

DASHBOARD = json.loads(
    (ROOT_DIRECTORY / "examples/grafana/provisioning/dashboards/fleet.json").read_text()
)
PANEL_COUNT = 6
SPREAD_SECONDS = 0.3
VIEWER_COUNT = 40
FAILOVER_TIMEOUT_SECONDS = 60
KILL_INTERVAL_SECONDS = 15
SELECTORS = {
    "grafana": "{setting};",
    "version": "/* lockstep version={version} */",
    "timestamp": "/* lockstep timestamp='{timestamp}' */",
}


class ConnectionPool:
    """Connections to all nodes, as behind a load balancer. A failed query moves to another one."""

    def __init__(self, nodes: list[Node]) -> None:
        self._idle_connections: dict[str, deque[psycopg.Connection]] = {
            node.uri: deque() for node in nodes
        }

    def fetch_rows(self, sql: str) -> list[tuple[Any, ...]]:
        deadline = time.monotonic() + FAILOVER_TIMEOUT_SECONDS
        while True:
            try:
                return self._fetch_from_node(random.choice(list(self._idle_connections)), sql)
            except psycopg.OperationalError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.01)

    def _fetch_from_node(self, uri: str, sql: str) -> list[tuple[Any, ...]]:
        try:
            connection = self._idle_connections[uri].popleft()
        except IndexError:
            connection = psycopg.connect(uri, autocommit=True, prepare_threshold=None)
        try:
            cursor = connection.execute(sql)
            cursor.nextset()
            return cursor.fetchall()
        finally:
            if not connection.closed:
                self._idle_connections[uri].append(connection)

    def close(self) -> None:
        for connection in itertools.chain(*self._idle_connections.values()):
            connection.close()


def expand_macros(sql: str) -> str:
    """Expands the macros as Grafana's PostgreSQL data source does."""
    time_range = "BETWEEN '2027-01-01T00:00:00Z' AND '2027-01-08T00:00:00.5Z'"
    sql = re.sub(r"\$__timeFilter\((\w+)\)", rf"\1 {time_range}", sql)
    bucket = r'floor(extract(epoch from \1)/3600)*3600 AS "time"'
    return re.sub(r"\$__timeGroupAlias\((\w+), '1h'\)", bucket, sql)


def refresh_dashboard(pool: ConnectionPool, dataset: str, selector: str) -> set[int]:
    """Returns the distinct totals that the panels show."""
    [(version,)] = pool.fetch_rows(DASHBOARD["templating"]["list"][0]["query"])
    timestamp = datetime.now(UTC).isoformat()

    def fetch_total(panel: dict[str, Any]) -> int:
        sql = expand_macros(panel["targets"][0]["rawSql"]).replace("${version:raw}", version)
        setting, query = sql.replace("fleet", dataset).split(";")
        prefix = selector.format(setting=setting, version=version, timestamp=timestamp)
        time.sleep(random.uniform(0, SPREAD_SECONDS))
        return sum(int(row[-1]) for row in pool.fetch_rows(prefix + query))

    panels = itertools.islice(itertools.cycle(DASHBOARD["panels"]), PANEL_COUNT)
    with ThreadPoolExecutor(PANEL_COUNT) as executor:
        return set(executor.map(fetch_total, panels))


def count_disagreements(
    cluster_directory: Path, dataset: str, selector: str, refresh_count: int, *, kills_nodes: bool
) -> int:
    nodes = read_nodes(cluster_directory)
    hosts = ",".join(f"127.0.0.1:{node.port}" for node in nodes)
    with (
        run_ingest(f"postgresql://lockstep:{nodes[0].token}@{hosts}/lockstep", dataset),
        closing(ConnectionPool(nodes)) as pool,
        ThreadPoolExecutor(min(VIEWER_COUNT, refresh_count // 8)) as viewers,
    ):
        futures = [
            viewers.submit(refresh_dashboard, pool, dataset, selector) for _ in range(refresh_count)
        ]
        kill_count = 0
        while kills_nodes and wait(futures, KILL_INTERVAL_SECONDS if kill_count else 1).not_done:
            node = read_nodes(cluster_directory)[kill_count % len(nodes)]
            os.kill(node.pid, signal.SIGKILL)
            kill_count += 1
            time.sleep(1)
            run_cluster_command("start", cluster_directory, node.name)
            with closing(ConnectionPool([node])) as restarted:
                restarted.fetch_rows("SELECT 1")
        totals = [future.result() for future in futures]
    distinct_count = len(set().union(*totals))
    disagreement_count = sum(len(refresh) > 1 for refresh in totals)
    print(f"{selector=} {refresh_count=} {disagreement_count=} {distinct_count=} {kill_count=}")
    assert distinct_count > 1, "no commit was visible during the test"
    return disagreement_count


@pytest.mark.parametrize("kills_nodes", [False, pytest.param(True, marks=pytest.mark.slow)])
@pytest.mark.parametrize("name", [*SELECTORS, "none"])
def test_panels_agree_only_with_selector(
    name: str, kills_nodes: bool, cluster_directory: Path, dataset: str, pytestconfig: pytest.Config
) -> None:
    refresh_count = pytestconfig.getoption("refreshes") if kills_nodes else 24
    disagreement_count = count_disagreements(
        cluster_directory, dataset, SELECTORS.get(name, ""), refresh_count, kills_nodes=kills_nodes
    )
    assert (disagreement_count == 0) == (name in SELECTORS)
