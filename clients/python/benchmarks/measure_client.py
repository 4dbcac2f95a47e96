"""Times the Python client. InterfaceBenchmark, in the cli module, runs it on its tables."""

import os
import statistics
import sys
import timeit
import uuid
from collections.abc import Callable

import pyarrow as pa

import lockstep


def measure_action(name: str, action: Callable[[], object], run_count: int) -> None:
    timeit.timeit(action, number=run_count // 2)  # Warms up the node's JIT compiler and heap.
    times_ms = [1000 * time for time in timeit.repeat(action, number=1, repeat=run_count)]
    print(
        f"{name}, Python: median {statistics.median(times_ms):.1f} ms,"
        f" range {min(times_ms):.1f} to {max(times_ms):.1f}"
    )


def main(url: str, small_table: str, large_table: str) -> None:
    client = lockstep.Client([url], os.environ["LOCKSTEP_TOKEN"])

    def append_rows(table: str, rows: pa.Table) -> None:
        client.commit(uuid.uuid4().hex, [lockstep.Append(table, rows)])

    one_row = pa.table({"id": [1], "total": [2]})
    small_query = f"SELECT random(), count(*) FROM {small_table}"
    measure_action("small query", lambda: client.query(small_query), 300)
    measure_action("one-row commit", lambda: append_rows(small_table, one_row), 300)
    measure_action("Arrow result", lambda: client.query(f"FROM {large_table}"), 5)
    all_rows = client.query(f"FROM {large_table}").table
    empty_tables = [f"{large_table}_{index}" for index in range(7)]
    definitions = [f"CREATE TABLE {table} AS FROM {large_table} LIMIT 0" for table in empty_tables]
    client.commit(uuid.uuid4().hex, [lockstep.Sql(sql) for sql in definitions])
    measure_action("load", lambda: append_rows(empty_tables.pop(), all_rows), 5)


if __name__ == "__main__":
    main(*sys.argv[1:])
