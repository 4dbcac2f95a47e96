"""Times small and large results through each interface, on local clusters in turn.

Usage: measure_results.py CLUSTER_DIRECTORY... [--queries REGEX] [--interfaces REGEX]
"""

import argparse
import http.client
import json
import re
import shlex
import statistics
import subprocess
import time
from collections.abc import Callable
from urllib.parse import urlsplit

import psycopg

SETUP = """
CREATE TABLE IF NOT EXISTS results.events AS
SELECT i AS id, (i % 4000)::INT AS device, 'type_' || i % 20 AS kind,
  TIMESTAMP '2026-01-01' + i * INTERVAL '1 second' AS event_time,
  (i * 7919 % 100003)::FLOAT8 / 7 AS speed, (i * 31 % 99991)::DECIMAL(12, 2) AS amount,
  md5(i::TEXT) AS trace, i % 3 = 0 AS is_moving
FROM range(5000000) r(i)
"""
QUERIES = {
    "panel": "SELECT kind, count(*), avg(speed) FROM results.events WHERE id < 2000 GROUP BY 1",
    "5,000 rows": "SELECT * FROM results.events WHERE id < 5000",
    "430,000 groups": "SELECT id % 430000, count(*), max(speed) FROM results.events"
    " WHERE id < 2000000 GROUP BY 1 ORDER BY 3, 1",
    "400,000 rows": "SELECT * FROM results.events WHERE id < 400000",
    "all rows": "SELECT * FROM results.events",
    "all rows, upper": "SELECT *, upper(kind) FROM results.events",
}
Interface = Callable[["Cluster", str], object]


class Cluster:
    def __init__(self, directory: str) -> None:
        exports = subprocess.check_output(
            ["bin/lockstep", "cluster", "env", "--dir", directory], text=True
        )
        variables = dict(word.split("=", 1) for word in shlex.split(exports) if "=" in word)
        self.token = variables["LOCKSTEP_TOKEN"]
        self.http = http.client.HTTPConnection(urlsplit(variables["LOCKSTEP_URL"]).netloc)
        self.buffer = bytearray(1 << 20)
        self.postgres = psycopg.connect(
            "host={PGHOST} port={PGPORT} user={PGUSER} password={PGPASSWORD}".format(**variables),
            autocommit=True,
        )
        self.postgres.execute("CREATE SCHEMA IF NOT EXISTS results")
        self.postgres.execute(SETUP)

    def read_http(self, sql: str, media_type: str) -> None:
        headers = {"Authorization": f"Bearer {self.token}", "Accept": media_type}
        self.http.request("POST", "/v1/query", json.dumps({"sql": sql}).encode(), headers)
        response = self.http.getresponse()
        if response.status != http.client.OK:
            raise RuntimeError(response.read())
        while response.readinto(self.buffer):
            pass

    def read_csv(self, sql: str) -> None:
        connection = self.postgres.pgconn
        connection.exec_(f"COPY ({sql}) TO STDOUT (FORMAT csv)".encode())
        while connection.get_copy_data(0)[0] > 0:
            pass
        while result := connection.get_result():
            if result.error_message:
                raise RuntimeError(result.error_message)


INTERFACES: dict[str, Interface] = {
    "json": lambda cluster, sql: cluster.read_http(sql, "application/json"),
    "arrow": lambda cluster, sql: cluster.read_http(sql, "application/vnd.apache.arrow.stream"),
    "postgres": lambda cluster, sql: cluster.postgres.execute(sql.encode()),
    "csv": Cluster.read_csv,
}


def measure_query(clusters: list[Cluster], interface: Interface, sql: str) -> list[str]:
    """Returns each cluster's median and maximum in ms, without the first half of the runs."""
    samples: list[list[float]] = [[] for _ in clusters]
    deadline = time.monotonic() + 4
    while len(samples[0]) < 5 or time.monotonic() < deadline:
        for cluster, durations in zip(clusters, samples, strict=True):
            start = time.perf_counter()
            interface(cluster, sql)
            durations.append(1000 * (time.perf_counter() - start))
    warm_samples = [durations[len(durations) // 2 :] for durations in samples]
    return [f"{statistics.median(warm):.2f} / {max(warm):.1f}" for warm in warm_samples]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+")
    parser.add_argument("--queries", default="")
    parser.add_argument("--interfaces", default="")
    options = parser.parse_args()
    clusters = [Cluster(directory) for directory in options.directories]
    for query_name, sql in QUERIES.items():
        for interface_name, interface in INTERFACES.items():
            exceeds_json_limit = interface_name == "json" and query_name.startswith("all")
            if (
                re.search(options.queries, query_name)
                and re.search(options.interfaces, interface_name)
                and not exceeds_json_limit
            ):
                cells = measure_query(clusters, interface, sql)
                print(query_name, interface_name, *cells, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
