"""Tables of every kind and type, and keys of every input format, that an upgrade must keep."""

import json
import time
from dataclasses import dataclass, field
from typing import Any

import psycopg
from commit_sender import encode_commit
from dashboard_queries import list_audit_queries
from history_events import Operation
from http_api import HttpApi, Request, create_commit_request
from input_formats import CONTENT_TYPES, JSON_ROWS, encode_csv, swap_two_values
from local_cluster import LocalCluster
from result_digest import summarize_arrow
from telemetry_rows import RowSpec, generate_rows
from workload_schema import TABLES, format_statement, list_definitions

import lockstep

DATASET = "south"
# The previous release applies LATER_OPERATIONS to this clone, and the current one to DATASET.
EXPECTED_DATASET = "expected"
TAG = "loaded"
TIME_US = 1_790_000_000 * 10**6
RETRY_LAYOUT_SEEDS = (0, 101)
VECTOR_TIMEOUT_S = 180


def create_write(table: str, seed: int, row_count: int, input_format: str = "arrow") -> Operation:
    rows = RowSpec(table.removesuffix("_copy"), seed, row_count, TIME_US)
    op = "append" if rows.kind == "events" else "upsert"
    return Operation(op, f"{DATASET}.{table}", None, rows, input_format)


def create_delete(table: str, where: str) -> Operation:
    return Operation("delete", f"{DATASET}.{table}", where)


def list_later_operations(dataset: str) -> list[Operation]:
    operations = [
        create_delete("events", "tenant_id = 2 OR speed > 149"),
        create_write("events", 40, 500),
        create_write("trips", 41, 5000),
        create_delete("trips", "status = 'parked' AND tenant_id < 50"),
        create_write("positions", 42, 5000),
        create_delete("events_copy", "tenant_id = 1"),
    ]
    return [
        Operation(**{**vars(item), "table": item.table.replace(DATASET, dataset)})
        for item in operations
    ]


def create_api(cluster: LocalCluster) -> HttpApi:
    urls = [node["url"] for node in cluster.list_processes("node")]
    return HttpApi(urls, cluster.read_description()["token"])


def create_request(
    key: str,
    operations: list[Operation],
    base_version: int | None = None,
    *,
    layout_seed: int = 0,
    has_other_rows: bool = False,
) -> Request:
    batches = [item.rows and generate_rows(item.rows) for item in operations]
    if has_other_rows:
        batches[-1] = swap_two_values(batches[-1], 1)
    return encode_commit(key, operations, batches, base_version, layout_seed)


def send_request(cluster: LocalCluster, request: Request) -> Any:
    """Returns the body of a successful response, or else the error's code."""
    response = create_api(cluster).send_with_retries(request)
    return response.get_error_code() or response.parse_json()


def commit_operations(cluster: LocalCluster, key: str, operations: list[Operation]) -> int:
    outcome = send_request(cluster, create_request(key, operations))
    assert isinstance(outcome, dict), f"{key=}, {outcome=}"
    return int(outcome["version"])


def wait_for_vectors(cluster: LocalCluster) -> None:
    deadline = time.monotonic() + VECTOR_TIMEOUT_S
    node = cluster.list_processes("node")[0]
    while "\nlockstep_deletion_vectors_total 0" in cluster.fetch_text(node, "/metrics"):
        assert time.monotonic() < deadline, "the previous release wrote no deletion vector"
        time.sleep(1)


def run_copy(cluster: LocalCluster, copy_format: str, content: bytes) -> str | None:
    """Returns the committed version of a keyed ``COPY``, or the SQLSTATE of its error."""
    with psycopg.connect(
        host="127.0.0.1",
        port=cluster.list_processes("node")[0]["pg_port"],
        user="lockstep",
        password=cluster.read_description()["token"],
        options=f"-c lockstep.idempotency_key=copy-{copy_format}",
        autocommit=True,
    ) as connection:
        columns = "" if copy_format == "csv" else "(vehicle_id)"
        options = f"FORMAT {copy_format}" + (", HEADER" if copy_format == "csv" else "")
        try:
            sql = f"COPY {DATASET}.events {columns} FROM STDIN ({options})"
            with connection.cursor().copy(sql) as copy:
                copy.write(content)
        except psycopg.Error as error:
            return error.sqlstate
        return connection.info.parameter_status("lockstep.committed_version")


def list_copy_contents(value: int) -> dict[str, bytes]:
    binary_row = b"\0\1" + (8).to_bytes(4) + value.to_bytes(8)
    return {
        "csv": encode_csv(generate_rows(RowSpec("events", value, 300, TIME_US))),
        "text": f"{value}\n".encode(),
        "binary": b"PGCOPY\n\xff\r\n\0" + bytes(8) + binary_row + b"\xff\xff",
    }


def create_narrowed_request(key: str, value: int, fields: dict[str, str]) -> Request:
    """Has typed JSON values, as the Kafka sink sends them, and a message that is not compared."""
    operation = {
        "op": "append",
        "table": f"{DATASET}.events",
        "rows": [{"vehicle_id": 1, "payload": "AAE=", "heading": 0.1, "attributes": {"a": [1]}}],
        "value_types": {"payload": "BLOB", "heading": "FLOAT"},
    }
    return create_commit_request(
        key, {"operations": [operation], "message": str(value), **fields}, {}
    )


@dataclass
class TelemetryState:
    retries: list[tuple[Request, object]] = field(default_factory=list)
    """Requests for finished keys, with their expected responses."""
    copy_versions: dict[str, str | None] = field(default_factory=dict)

    def write_state(self, cluster: LocalCluster, *, has_vectors: bool) -> None:
        commit_operations(cluster, "definitions", list_definitions(DATASET))
        for seed in range(2):
            writes = [
                create_write(table, seed, 40_000) for table in ("events", "trips", "positions")
            ]
            version = commit_operations(cluster, f"large-{seed}", writes)
        cluster.run_command("tag", "create", TAG)
        self._write_outcomes(cluster, version)
        changes = [
            create_delete("events", "tenant_id = 3"),
            create_delete("trips", "speed > 140"),
            *(
                Operation("clone", f"{DATASET}.{table}_copy", version=version)
                for table in ("events", "trips", "positions")
            ),
            create_delete("events", "vehicle_id IN (1, 7005) OR note LIKE 'é1%'"),
            create_delete("positions", "event_time > '2090-01-01' OR tenant_id = 7"),
            create_write("positions", 30, 3000),
            *(
                Operation("alter", f"{DATASET}.events", sql=f"ALTER TABLE {{events}} {action}")
                for action in (
                    "ALTER COLUMN spare TYPE BIGINT",
                    "DROP COLUMN extra",
                    "ADD COLUMN extra SMALLINT",
                    "SET TTL event_time + INTERVAL 200 YEAR",
                )
            ),
        ]
        for index, change in enumerate(changes):
            commit_operations(cluster, f"change-{index}", [change])
        if has_vectors:
            wait_for_vectors(cluster)
        clone = lockstep.Sql(f"CREATE SCHEMA {EXPECTED_DATASET} CLONE {DATASET}")
        cluster.create_client().commit("clone", [clone])
        commit_operations(cluster, "expected", list_later_operations(EXPECTED_DATASET))

    def _write_outcomes(self, cluster: LocalCluster, old_version: int) -> None:
        for seed, input_format in enumerate([*CONTENT_TYPES, JSON_ROWS], start=10):
            # One write exceeds the size at which a batch is divided among threads.
            writes = [
                create_write(
                    "events", seed, 9000 if "arrow" in input_format else 200, input_format
                ),
                create_write("trips", seed, 200, input_format),
            ]
            replay = {"version": commit_operations(cluster, input_format, writes), "replayed": True}
            for layout_seed in RETRY_LAYOUT_SEEDS:
                request = create_request(input_format, writes, layout_seed=layout_seed)
                self.retries.append((request, replay))
            request = create_request(input_format, writes, has_other_rows=True)
            self.retries.append((request, "IDEMPOTENCY_KEY_REUSED"))
        refused_request = create_request("stale", writes, old_version)
        assert send_request(cluster, refused_request) == "CONFLICT"
        self.retries.append((refused_request, "CONFLICT"))
        for key, fields in {"a": {"compare": "operations"}, "b": {"content_digest": "x"}}.items():
            replay = {
                **send_request(cluster, create_narrowed_request(key, 1, fields)),
                "replayed": True,
            }
            self.retries.append((create_narrowed_request(key, 2, fields), replay))
        for copy_format, content in list_copy_contents(1).items():
            self.copy_versions[copy_format] = run_copy(cluster, copy_format, content)

    def check_retries(self, cluster: LocalCluster) -> None:
        for request, expected in self.retries:
            actual = send_request(cluster, request)
            assert actual == expected, f"{request.headers}: {actual=}, {expected=}"
        for copy_format, version in self.copy_versions.items():
            outcomes = [
                run_copy(cluster, copy_format, list_copy_contents(value)[copy_format])
                for value in (1, 2)
            ]
            assert outcomes == [version, "22023"], f"{copy_format=}, {outcomes=}, {version=}"


def read_tables(cluster: LocalCluster, tag: str | None, token: str | None = None) -> object:
    client = cluster.create_client(token)
    statements = [query.sql for query in list_audit_queries()] + ["FROM {fast_events}"]
    return [
        summarize_arrow(sql, client.query(format_statement(sql, DATASET), tag=tag).table).digest
        for sql in statements
    ]


def read_definitions(cluster: LocalCluster) -> object:
    client = cluster.create_client()
    statements = [
        "SELECT table_schema, table_name, column_name, data_type, is_nullable"
        " FROM information_schema.columns",
        "SELECT table_name, column_name FROM information_schema.key_column_usage",
        "SELECT table_name, option_name, option_value FROM information_schema.table_options",
        "FROM information_schema.policies",
    ]
    return [sorted(map(json.dumps, client.query(sql).table.to_pylist())) for sql in statements]


def check_later_operations(cluster: LocalCluster) -> None:
    """Checks that deletes and upserts of the previous release's rows have its results."""
    commit_operations(cluster, "later", list_later_operations(DATASET))
    client = cluster.create_client()
    for query in list_audit_queries():
        if any(f"{{{table}}}" in query.sql for table in TABLES):
            actual, expected = (
                summarize_arrow(query.sql, client.query(format_statement(query.sql, dataset)).table)
                for dataset in (DATASET, EXPECTED_DATASET)
            )
            assert actual == expected, f"{actual=}, {expected=}"
