"""Measures the layout in which each way of loading ends, on a local cluster that is otherwise idle.

Every scenario checks the table's totals against a model. See journal/compaction-convergence.md.
"""

import argparse
import json
import random
import re
import time
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.fs
import pyarrow.parquet as pq

import lockstep
from lockstep.operations import Operation

CUSTOMER_COUNT = 1_000
COLUMNS = "id BIGINT, customer BIGINT, event_time TIMESTAMP, amount BIGINT, payload BIGINT"
IMPORT_PATH = "imports/compaction"
# A node updates its backlog metric within 5 s of a commit.
BACKLOG_DELAY_SECONDS = 7


class Table:
    """A new table, and the sum of its amounts by id."""

    def __init__(self, directory: Path, row_count: int, constraint: str = "") -> None:
        self.cluster = json.loads((directory / "cluster.json").read_text())
        self.client = lockstep.Client.from_cluster_directory(directory)
        self.dataset = f"compaction_{uuid.uuid4().hex[:8]}"
        self.name = f"{self.dataset}.rows"
        self.amounts = np.zeros(row_count, dtype=np.int64)
        self.random = np.random.default_rng(1)
        self.initial_written_bytes = self.read_metric("compaction_written_bytes_total")
        self.commit(
            lockstep.Sql(f"CREATE SCHEMA {self.dataset}"),
            lockstep.Sql(f"CREATE TABLE {self.name} ({COLUMNS}{constraint})"),
        )

    def list_urls(self, role: str) -> list[str]:
        return [process["url"] for process in self.cluster["processes"] if process["role"] == role]

    def send_request(self, url: str, body: object = None) -> str:
        headers = {
            "Authorization": f"Bearer {self.cluster['token']}",
            "Idempotency-Key": uuid.uuid4().hex,
        }
        data = None if body is None else json.dumps(body).encode()
        with urllib.request.urlopen(urllib.request.Request(url, data, headers)) as response:
            return str(response.read().decode())

    def read_metric(self, name: str) -> float:
        text = "".join(self.send_request(f"{url}/metrics") for url in self.list_urls("node"))
        values = re.findall(rf"^lockstep_{name}\b\S* (\S+)$", text, re.MULTILINE)
        if not values:
            raise LookupError(f"no node reports the metric {name}")
        return sum(map(float, values))

    def read_size(self) -> Any:
        url = f"{self.list_urls('node')[0]}/v1/tables?dataset={self.dataset}"
        return json.loads(self.send_request(url))["tables"][0]

    def commit(self, *operations: Operation) -> None:
        self.client.commit(uuid.uuid4().hex, operations, base_version="latest")

    def generate_rows(self, ids: Any) -> pa.Table:
        self.amounts[ids] = self.random.integers(1, 1_000_000, len(ids))
        return pa.table(
            {
                "id": ids,
                "customer": ids % CUSTOMER_COUNT,
                "event_time": pc.cast(ids * 1_000_000, pa.timestamp("us")),
                "amount": self.amounts[ids],
                "payload": self.random.integers(0, 1 << 62, len(ids)),
            }
        )

    def split_ids(self) -> list[Any]:
        return list(np.array_split(np.arange(len(self.amounts)), 20))

    def report_layout(self, label: str, backlog: int = 0) -> int:
        """Waits until compaction leaves ``backlog`` entries, and returns the table's bytes."""
        start_time = time.monotonic()
        time.sleep(BACKLOG_DELAY_SECONDS)
        while self.read_metric("compaction_backlog") > backlog:
            time.sleep(1)
        seconds = time.monotonic() - start_time
        sql = f"SELECT count(*) AS n, sum(amount)::BIGINT AS total FROM {self.name}"
        actual = self.client.query(sql).table.to_pylist()
        expected = [{"n": np.count_nonzero(self.amounts), "total": self.amounts.sum()}]
        if actual != expected:
            raise AssertionError(f"{label}: expected {expected}, but the table has {actual}")
        size = self.read_size()
        written = self.read_metric("compaction_written_bytes_total") - self.initial_written_bytes
        print(
            f"{label}: {size['stored_bytes'] / 1e6:.0f} MB and {size['stored_row_count']} rows in"
            f" {size['file_count']} files after {seconds:.0f} s;"
            f" compaction has written {written / 1e6:.0f} MB",
            flush=True,
        )
        return int(size["stored_bytes"])

    def report_pruning(self) -> None:
        sql = (
            f"SELECT sum(amount) FROM {self.name} WHERE customer = 7 AND event_time < '1970-01-02'"
        )
        response = json.loads(
            self.send_request(f"{self.list_urls('node')[0]}/v1/query", {"sql": sql})
        )
        print(f"one customer and day: {response['results'][0]['stats']['file_count']} files")

    def drop_dataset(self) -> None:
        self.commit(lockstep.Sql(f"DROP SCHEMA {self.dataset} CASCADE"))


def measure_upserts(directory: Path, row_count: int) -> None:
    table = Table(directory, row_count, ", PRIMARY KEY (id)")
    for ids in table.split_ids():
        table.commit(lockstep.Upsert(table.name, table.generate_rows(ids)))
    initial_bytes = table.report_layout("keyed load")
    peak_bytes = 0
    start_time = time.monotonic()
    for _ in range(15 * 50):
        ids = table.random.choice(row_count, row_count // 50, replace=False)
        table.commit(lockstep.Upsert(table.name, table.generate_rows(ids)))
        peak_bytes = max(peak_bytes, table.read_size()["stored_bytes"])
    rate = 15 * row_count / (time.monotonic() - start_time)
    final_bytes = table.report_layout(f"15 times as many random upserts, at {rate:.0f} rows/s")
    print(f"size ratio: {final_bytes / initial_bytes:.2f}, peak {peak_bytes / initial_bytes:.2f}")
    table.drop_dataset()


def measure_deletes(directory: Path, row_count: int) -> None:
    table = Table(directory, row_count)
    table.commit(lockstep.Sql(f"ALTER TABLE {table.name} CLUSTER BY (customer, event_time)"))
    for ids in table.split_ids():
        table.commit(lockstep.Append(table.name, table.generate_rows(ids)))
    table.report_layout("bulk load")
    table.report_pruning()
    customers = random.Random(1).sample(range(CUSTOMER_COUNT), 30)
    for customer in customers:
        table.commit(lockstep.Delete(table.name, f"customer = {customer}"))
        table.amounts[customer::CUSTOMER_COUNT] = 0
        time.sleep(5)
    table.report_layout(f"{len(customers)} deleted customers", backlog=len(customers))
    table.commit(lockstep.Sql(f"ALTER TABLE {table.name} CLUSTER BY (customer, event_time)"))
    table.report_layout("erasure on request")
    table.drop_dataset()


def measure_import(directory: Path, row_count: int) -> None:
    table = Table(directory, row_count)
    credentials = table.cluster["store_credentials"]
    store = pyarrow.fs.S3FileSystem(
        access_key=credentials["access_key_id"],
        secret_key=credentials["secret_access_key"],
        endpoint_override=table.list_urls("store")[0],
        region="us-east-1",
    )
    path = f"{IMPORT_PATH}/{table.dataset}/"
    for index, ids in enumerate(table.split_ids()):
        pq.write_table(table.generate_rows(ids), f"{path}{index:02}.parquet", filesystem=store)
    operation = {"op": "import", "table": table.name, "uris": [f"s3://{path}"]}
    table.send_request(f"{table.list_urls('node')[0]}/v1/commits", {"operations": [operation]})
    table.report_layout("import")
    table.commit(lockstep.Sql(f"ALTER TABLE {table.name} CLUSTER BY (customer, event_time)"))
    table.report_layout("clustered import")
    table.report_pruning()
    table.drop_dataset()


SCENARIOS: dict[str, Callable[[Path, int], None]] = {
    "upserts": measure_upserts,
    "deletes": measure_deletes,
    "import": measure_import,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the directory of the cluster")
    parser.add_argument("--rows", type=int, default=10_000_000, help="the rows of each table")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    arguments = parser.parse_args()
    for scenario in arguments.scenarios:
        SCENARIOS[scenario](arguments.dir, arguments.rows)


if __name__ == "__main__":
    main()
