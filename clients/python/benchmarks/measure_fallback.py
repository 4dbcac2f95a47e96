"""Times statements that run in DuckDB, alternately on two builds."""

import argparse
import json
import re
import statistics
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from harness import ARROW, JSON, ROOT, Cluster, measure_median_ms, start_cluster

ROW_COUNTS = {"small": 20_000, "medium": 400_000, "large": 8_000_000}
ROWS = """SELECT TIMESTAMP '2027-01-01' + to_seconds(i) AS ts, (i // 200)::INTEGER AS tenant,
    'kind-' || hash(i) % 20 AS kind, hash(i) % 1000 / 10 AS speed FROM range({}) t (i)"""

# The Java executor has no kurtosis and no lists.
AGGREGATE = "SELECT kind, kurtosis(speed) FROM bench.{} GROUP BY kind"
STATEMENTS = {
    "Constant": ("SELECT [1]", JSON),
    "Aggregate of 200 rows": (AGGREGATE.format("small WHERE tenant = 7"), JSON),
    "Aggregate of 200 rows, as Arrow": (AGGREGATE.format("small WHERE tenant = 7"), ARROW),
    "Aggregate of 200 of 8 million rows": (AGGREGATE.format("large WHERE tenant = 777"), JSON),
    "Aggregate of 20,000 rows": (AGGREGATE.format("small"), JSON),
    "Aggregate of 400,000 rows": (AGGREGATE.format("medium"), JSON),
    "Aggregate of 8 million rows": (AGGREGATE.format("large"), JSON),
    "100,000 rows as JSON": ("SELECT *, [tenant] FROM bench.medium LIMIT 100000", JSON),
    "400,000 rows as Arrow": ("SELECT *, [tenant] FROM bench.medium", ARROW),
    "8 million rows as Arrow": ("SELECT *, [tenant] FROM bench.large", ARROW),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baseline", type=Path, help="bin/lockstep of the release 0.1.0")
    parser.add_argument("--candidate", type=Path, default=ROOT / "bin" / "lockstep")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=1, help="for each statement and round")
    parser.add_argument("--filter", default="", help="regular expression for the names")
    return parser.parse_args()


def load_tables(cluster: Cluster) -> None:
    tables = [f"CREATE TABLE bench.{name} AS {ROWS.format(n)}" for name, n in ROW_COUNTS.items()]
    cluster.run_command("sql", "CREATE SCHEMA bench", *tables)


def main() -> None:
    arguments = parse_arguments()
    options = ["--jvm-option=-Xmx2g", "--node-option=query-memory=2GiB"]
    options.append("--node-option=query-threads=4")
    with ExitStack() as stack:
        # The release would answer a repeated statement from its result cache.
        baseline_options = [*options, "--node-option=disable=result_cache"]
        clusters = [
            stack.enter_context(start_cluster(arguments.baseline, baseline_options)),
            stack.enter_context(start_cluster(arguments.candidate, options)),
        ]
        for cluster in clusters:
            load_tables(cluster)
        for sql in (AGGREGATE.format("small"), "SELECT [1]"):
            response = json.loads(clusters[1].send_request("/v1/query", {"sql": sql}))
            if response["results"][0]["stats"]["executor"] != "duckdb":
                raise RuntimeError(f"sql={sql!r} no longer runs in DuckDB")
        print("| Statement | Baseline, ms | Candidate, ms | Ratio | Worst round |")
        print("|---|--:|--:|--:|--:|")
        for name, (sql, accept) in STATEMENTS.items():
            if re.search(arguments.filter, name):
                request = ("/v1/query", {"sql": sql}, accept)
                actions = [partial(cluster.send_request, *request) for cluster in clusters]
                # The first two rounds warm up.
                rounds = [
                    [measure_median_ms(action, arguments.seconds) for action in actions]
                    for _ in range(2 + arguments.rounds)
                ][2:]
                old, new = (statistics.median(times) for times in zip(*rounds, strict=True))
                worst = max(candidate / baseline for baseline, candidate in rounds)
                print(
                    f"| {name} | {old:.2f} | {new:.2f} | {new / old:.2f} | {worst:.2f} |",
                    flush=True,
                )


if __name__ == "__main__":
    main()
