"""Times each interface on small and large inputs; see docs/reference/benchmarks.md."""

import argparse
import os
import subprocess
import sys
import uuid
from collections.abc import Callable
from functools import partial
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from harness import ARROW, ROOT, Cluster, measure_median_ms, start_cluster

import lockstep

ROWS = """SELECT i AS id, (hash(i) % 50000)::BIGINT AS vehicle_id, (i // 1000)::INTEGER AS tenant,
    TIMESTAMP '2027-01-07' + to_milliseconds(i) AS ts, (hash(i, 1) % 5000)::BIGINT AS distance_m,
    random() * 90 AS latitude, random() * 180 AS longitude, (random() * 130)::FLOAT AS speed,
    'kind ' || i % 20 AS kind, i % 3 = 0 AS moving FROM range({}) t (i)"""
PANEL = "SELECT kind, count(*), max(speed) FROM bench.events WHERE tenant = 7 GROUP BY kind"
INSERT = "INSERT INTO bench.totals VALUES (1, 2)"
EXPORT = "SELECT * FROM bench.events"
LARGE_RUN_COUNT = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bin/measure-interfaces", description=__doc__)
    parser.add_argument("--launcher", type=Path, default=ROOT / "bin" / "lockstep")
    parser.add_argument("--rows", type=int, default=1_000_000, help="the size of a large input")
    parser.add_argument("--filter", default="", help="a part of the names of the requests")
    return parser.parse_args()


class Benchmark:
    def __init__(self, cluster: Cluster, row_count: int, name_filter: str) -> None:
        self._cluster = cluster
        self._name_filter = name_filter
        self._client = lockstep.Client(cluster.url, cluster.token)
        self._uri = f"postgresql://lockstep@127.0.0.1:{cluster.postgresql_port}/lockstep"
        self._csv_file = cluster.directory / "events.csv"
        self._parquet_file = cluster.directory / "events.parquet"
        os.environ["PGPASSWORD"] = cluster.token
        cluster.run_command(
            "sql",
            "CREATE SCHEMA bench",
            "CREATE TABLE bench.totals (id BIGINT, total BIGINT)",
            f"CREATE TABLE bench.events AS {ROWS.format(row_count)}",
        )
        self._rows = self._client.query(EXPORT).table
        pyarrow.csv.write_csv(self._rows, self._csv_file)
        pyarrow.parquet.write_table(self._rows, self._parquet_file, row_group_size=122_880)

    def _commit(self, operation: lockstep.Append | lockstep.Sql) -> None:
        self._client.commit(uuid.uuid4().hex, [operation])

    def _run_psql(self, command: str) -> None:
        psql = Path(sys.executable).with_name("psql")
        subprocess.run([psql, self._uri, "-Xc", command], check=True, stdout=subprocess.DEVNULL)

    def _measure(self, name: str, action: Callable[[], object], duration_s: float = 0) -> None:
        if self._name_filter in name:
            self._cluster.connection.close()
            measure_median_ms(action, duration_s, min_count=1)
            time_ms = measure_median_ms(action, duration_s, LARGE_RUN_COUNT)
            print(f"{name}: {time_ms:.2f} ms", flush=True)

    def measure_small_requests(self) -> None:
        send_request, run_command = self._cluster.send_request, self._cluster.run_command
        row = {"id": 1, "total": 2}
        append = {"operations": [{"op": "append", "table": "bench.totals", "rows": [row]}]}
        table = pa.Table.from_pylist([row])
        with psycopg.connect(self._uri, autocommit=True) as connection:
            actions: dict[str, Callable[[], object]] = {
                "panel, HTTP JSON": lambda: send_request("/v1/query", {"sql": PANEL}),
                "panel, HTTP Arrow": lambda: send_request("/v1/query", {"sql": PANEL}, ARROW),
                "panel, Python": lambda: self._client.query(PANEL),
                "panel, psycopg": lambda: connection.execute(PANEL).fetchall(),
                "panel, psql": lambda: self._run_psql(PANEL),
                "panel, CLI": lambda: run_command("sql", PANEL),
                "commit, HTTP": lambda: send_request("/v1/commits", append),
                "commit, Python": lambda: self._commit(lockstep.Append("bench.totals", table)),
                "commit, psycopg": lambda: connection.execute(INSERT),
                "commit, psql": lambda: self._run_psql(INSERT),
                "commit, CLI": lambda: run_command("sql", INSERT),
            }
            for name, action in actions.items():
                self._measure(name, action, duration_s=1.5)

    def measure_exports(self) -> None:
        self._measure("export, Python", lambda: self._client.query(EXPORT))
        self._measure("export, psql", lambda: self._run_psql(rf"\copy ({EXPORT}) TO STDOUT CSV"))
        # The CLI reads JSON, whose size is limited.
        arguments = ("sql", "--format=csv", f"{EXPORT} LIMIT 100000")
        self._measure("export, CLI, 100,000 rows", lambda: self._cluster.run_command(*arguments))

    def measure_loads(self) -> None:
        def upload_file(file: Path, table: str) -> None:
            self._cluster.run_command("commit", "--append", table, str(file))

        self._measure_load("load, Python", lambda t: self._commit(lockstep.Append(t, self._rows)))
        self._measure_load("load, CLI Parquet", partial(upload_file, self._parquet_file))
        self._measure_load("load, CLI CSV", partial(upload_file, self._csv_file))
        self._measure_load(
            "load, psql", lambda t: self._run_psql(rf"\copy {t} FROM '{self._csv_file}' CSV HEADER")
        )

    def _measure_load(self, name: str, load_table: Callable[[str], None]) -> None:
        """Loads new tables, because a second load into one would start a compaction."""
        tables = [f"bench.load_{uuid.uuid4().hex}" for _ in range(1 + LARGE_RUN_COUNT)]
        for table in tables:
            self._commit(lockstep.Sql(f"CREATE TABLE {table} AS {EXPORT} LIMIT 0"))
        self._measure(name, lambda: load_table(tables.pop()))

    def measure_java(self) -> None:
        for index in range(1 + LARGE_RUN_COUNT):
            self._commit(lockstep.Sql(f"CREATE TABLE bench.java_{index} AS {EXPORT} LIMIT 0"))
        home = self._cluster.launcher.resolve().parents[1]
        class_path = f"{home}/lib/*:{home}/.tools/runtime/lib/*"
        subprocess.run(
            [
                Path(os.environ["JAVA_HOME"], "bin", "java"),
                "-Xmx2g",
                "--enable-native-access=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                f"--class-path={class_path}",
                "dev.lockstep.benchmark.command.InterfaceBenchmark",
                self._cluster.directory,
                str(self._cluster.postgresql_port),
                PANEL,
                self._name_filter,
            ],
            check=True,
        )


def main() -> None:
    arguments = parse_arguments()
    with start_cluster(arguments.launcher, ["--jvm-option=-Xmx3g"]) as cluster:
        benchmark = Benchmark(cluster, arguments.rows, arguments.filter)
        benchmark.measure_small_requests()
        benchmark.measure_exports()
        benchmark.measure_java()
        benchmark.measure_loads()


if __name__ == "__main__":
    main()
