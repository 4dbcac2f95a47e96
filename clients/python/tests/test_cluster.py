"""Tests against a real cluster."""

import copy
import datetime
import json
import os
import pickle
import subprocess
import uuid
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import lockstep
from lockstep import Append, Delete, Overwrite, Sql, Upsert

LAUNCHER = Path(__file__).parents[3] / "bin" / "lockstep"


@pytest.fixture(scope="module")
def client(tmp_path_factory: pytest.TempPathFactory) -> Iterator[lockstep.Client]:
    directory = tmp_path_factory.mktemp("cluster")
    options = ["--nodes", "1", "--catalog-nodes", "1"]
    try:
        subprocess.run([LAUNCHER, "cluster", "up", "--dir", directory, *options], check=True)
        connected = lockstep.Client.from_cluster_directory(directory)
        connected.commit("schema", [Sql("CREATE SCHEMA fleet")])
        yield connected
    finally:
        subprocess.run([LAUNCHER, "cluster", "down", "--dir", directory], check=True)


def create_table(client: lockstep.Client, columns: str) -> str:
    table = f"fleet.t{uuid.uuid4().hex}"
    client.commit(table, [Sql(f"CREATE TABLE {table} ({columns})")])
    return table


def read_rows(client: lockstep.Client, table: str) -> list[Any]:
    rows = client.query(f"FROM {table} ORDER BY 1").table.to_pylist()
    return [tuple(row.values()) for row in rows]


def test_commits_to_several_tables_once(client: lockstep.Client) -> None:
    events = create_table(client, "id BIGINT, speed INTEGER, kind VARCHAR")
    totals = create_table(client, "id BIGINT, total BIGINT, PRIMARY KEY (id)")
    frame = pd.DataFrame({"ID": [1, 2], "speed": [80, None], "kind": pd.Categorical(["a", None])})
    operations: list[lockstep.Operation] = [
        Append(events, frame),
        Upsert(totals, pa.table({"id": [1, 1], "total": [5, 6]})),
    ]

    first = client.commit("batch 1", operations, base_version="latest")
    second = client.commit("batch 1", operations, base_version="latest")

    assert (first.replayed, second) == (False, lockstep.CommitResult(first.version, replayed=True))
    assert client.find_outcome("batch 1") == lockstep.Outcome("committed", first.version)
    assert read_rows(client, events) == [(1, 80, "a"), (2, None, None)]
    assert read_rows(client, totals) == [(1, 6)]


@pytest.mark.parametrize("index", [pd.date_range("2027-01-07", periods=3), pd.Index([7, 3, 9])])
def test_ignores_unnamed_index_only_if_no_column_is_omitted(
    client: lockstep.Client, index: Any
) -> None:
    wider = create_table(client, "speed BIGINT, source VARCHAR")
    complete = create_table(client, "speed BIGINT")
    frame = pd.DataFrame({"speed": [1, 2, 3]}, index=index)

    with pytest.raises(lockstep.LockstepError, match="omitted column 'source'"):
        client.commit(f"{wider} index", [Append(wider, frame)])
    client.commit(
        f"{wider} rows", [Append(complete, frame), Append(wider, frame.reset_index(drop=True))]
    )

    assert read_rows(client, complete) == [(1,), (2,), (3,)]
    assert read_rows(client, wider) == [(1, None), (2, None), (3, None)]


def test_loads_nested_columns_of_a_frame_like_those_of_a_table(client: lockstep.Client) -> None:
    source = pa.table(
        {
            "id": [1, 2, 3],
            "gps": [{"lat": 1.5, "tags": ["a", None]}, None, {"lat": None, "tags": []}],
            "codes": [[2**60 + 1, 2], [], None],
            "trip": [{"stop": "a"}, {"stop": None}, None],
        }
    )
    tables = [create_table(client, "id INT, gps JSON, codes JSON, trip_stop TEXT") for _ in "ab"]

    client.commit(
        f"{tables[0]}-rows", [Append(tables[0], source), Append(tables[1], source.to_pandas())]
    )

    assert read_rows(client, tables[1]) == read_rows(client, tables[0])


def test_reports_error_after_the_first_batch(client: lockstep.Client) -> None:
    with pytest.raises(lockstep.LockstepError, match="n/a") as failure:
        client.query(
            "SELECT if(i < 2999999, i::VARCHAR, 'n/a')::BIGINT FROM range(3000000) AS t(i)"
        )

    assert failure.value.code == "INVALID_SQL"


def test_round_trips_every_type(client: lockstep.Client) -> None:
    instant = datetime.datetime(1969, 7, 20, 20, 17, 40, 123456, datetime.UTC)
    columns = {
        "BOOLEAN": pa.array([True]),
        "SMALLINT": pa.array([200], pa.uint8()),
        "BIGINT": pa.array([2**63 - 1], pa.uint64()),
        "FLOAT": pa.array([1.5], pa.float32()),
        "DOUBLE": pa.array([float("inf")]),
        "DECIMAL(30,2)": pa.array([Decimal("-1234567890123456789012.34")]),
        "VARCHAR": pa.array(["Zoë 😀"], pa.string_view()),
        "BLOB": pa.array([b"\x00\xff"], pa.large_binary()),
        "JSON": pa.array([json.dumps({"a": 1})], pa.large_string()),
        "DATE": pa.array([instant.date()]),
        "TIMESTAMP": pa.array([instant.replace(tzinfo=None)], pa.timestamp("ns")),
        "TIMESTAMPTZ": pa.array([instant], pa.timestamp("us", "+02:00")),
    }
    data = pa.table({f"c{index}": array for index, array in enumerate(columns.values())})
    table = create_table(client, ", ".join(f"c{i} {name}" for i, name in enumerate(columns)))

    client.commit("types", [Append(table, data)])

    assert read_rows(client, table) == [tuple(data.to_pylist()[0].values())]
    assert client.query(f"SELECT 1 FROM {table} WHERE c11 = $1", [instant]).table.num_rows == 1


def test_bad_value_commits_nothing(client: lockstep.Client) -> None:
    table = create_table(client, "id SMALLINT")
    operations = [Append(table, pa.table({"id": ids})) for ids in ([1], [2, 40_000])]

    with pytest.raises(lockstep.LockstepError, match=r"INVALID_DATA.*row 2: column 'id'"):
        client.commit("bad", operations)

    assert read_rows(client, table) == []


def test_transaction_reruns_after_conflict_and_replays(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT, total BIGINT")
    client.commit("seed", [Append(table, pa.table({"id": [1, 2], "total": [10, 0]}))])
    versions = []

    def double_total(snapshot: lockstep.Snapshot) -> list[lockstep.Operation]:
        versions.append(snapshot.version)
        total = snapshot.query(f"SELECT sum(total)::BIGINT FROM {table} WHERE id = 1")[0][0].as_py()
        if len(versions) == 1:
            client.commit("rival", [Append(table, pa.table({"id": [1], "total": [1]}))])
        rows = pa.table({"id": [1], "total": [2 * total]})
        return [Overwrite(table, "id = 1", rows), Delete(table, "id = 2")]

    first = client.run_transaction("double", double_total, repeatable=True)
    after_restart = client.run_transaction("double", double_total)

    assert versions[1:] == [first.version - 1] * 2
    assert after_restart == lockstep.CommitResult(first.version, replayed=True)
    assert read_rows(client, table) == [(1, 22)]


def test_transaction_refuses_key_that_committed_other_rows(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT")
    other_table = create_table(client, "id BIGINT")

    def append_ids(name: str, ids: list[int]) -> lockstep.CommitResult:
        return client.run_transaction("offset-1", lambda _: [Append(name, pa.table({"id": ids}))])

    version = append_ids(table, [1, 2]).version

    for name, ids in [(table, [1, 2, 3]), (other_table, [1, 2])]:
        with pytest.raises(lockstep.LockstepError, match="IDEMPOTENCY_KEY_REUSED"):
            append_ids(name, ids)
    assert append_ids(table, [1, 2]) == lockstep.CommitResult(version, replayed=True)
    assert read_rows(client, table) == [(1,), (2,)]
    assert read_rows(client, other_table) == []


def test_transaction_runs_again_if_its_query_is_outdated(client: lockstep.Client) -> None:
    source = create_table(client, "id BIGINT")
    counts = create_table(client, "id BIGINT")

    def store_count(snapshot: lockstep.Snapshot) -> list[lockstep.Operation]:
        count = snapshot.query(f"SELECT count(*) AS id FROM {source}")
        client.commit("concurrent-append", [Append(source, pa.table({"id": [7]}))])
        return [Append(counts, count)]

    client.run_transaction("store-count", store_count, repeatable=True)

    assert read_rows(client, counts) == [(1,)]


@pytest.mark.parametrize("form", ["generator", "reader"])
def test_transaction_runs_again_if_its_lazy_query_is_outdated(
    client: lockstep.Client, form: str
) -> None:
    source = create_table(client, "id BIGINT")
    counts = create_table(client, "id BIGINT")

    def generate_batches(snapshot: lockstep.Snapshot) -> Iterator[pa.RecordBatch]:
        count = snapshot.query(f"SELECT count(*) AS id FROM {source}")
        client.commit(f"concurrent-{form}", [Append(source, pa.table({"id": [7]}))])
        yield from count.to_batches()

    def generate_operations(snapshot: lockstep.Snapshot) -> Any:
        yield Append(counts, pa.Table.from_batches(list(generate_batches(snapshot))))

    def create_reader(snapshot: lockstep.Snapshot) -> Any:
        schema = pa.schema({"id": pa.int64()})
        return [
            Append(counts, pa.RecordBatchReader.from_batches(schema, generate_batches(snapshot)))
        ]

    function = generate_operations if form == "generator" else create_reader
    client.run_transaction(f"lazy-{form}", function, repeatable=True)

    assert read_rows(client, counts) == [(1,)]


def test_transaction_refuses_reads_in_a_forked_process(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT")
    plain_snapshot = client.open_snapshot()

    def read_in_child(snapshot: lockstep.Snapshot) -> list[lockstep.Operation]:
        with mock.patch("os.getpid", return_value=os.getpid() + 1):
            assert plain_snapshot.query(f"FROM {table}").num_rows == 0
            with pytest.raises(RuntimeError, match="declare_read"):
                snapshot.declare_read(table)
            return [Append(table, snapshot.query("SELECT 1 AS id"))]

    with pytest.raises(RuntimeError, match="declare_read"):
        client.run_transaction("forked", read_in_child)

    assert read_rows(client, table) == []


def test_transaction_refuses_reads_of_a_copied_snapshot(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT")

    def read_copies(snapshot: lockstep.Snapshot) -> list[lockstep.Operation]:
        for duplicate in (copy.deepcopy(snapshot), pickle.loads(pickle.dumps(snapshot))):
            assert duplicate.version == snapshot.version
            with pytest.raises(RuntimeError, match="declare_read"):
                duplicate.query(f"FROM {table}")
        rows = copy.copy(snapshot).query("SELECT 1 AS id")
        assert len(snapshot.reads) == 1
        return [Append(table, rows)]

    client.run_transaction("copied", read_copies)

    assert read_rows(client, table) == [(1,)]


def test_transaction_commits_rows_of_reader_after_conflict(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT")
    reader = pa.table({"id": [1, 2]}).to_reader()

    def reload_table(_: lockstep.Snapshot) -> list[lockstep.Operation]:
        client.commit("concurrent-insert", [Sql(f"INSERT INTO {table} VALUES (9)")])
        return [Overwrite(table, "true", reader)]

    client.run_transaction("reload", reload_table, repeatable=True)

    assert client.find_outcome("reload#0").state == "refused"
    assert read_rows(client, table) == [(1,), (2,)]


def run_with_conflict(client: lockstep.Client, table: str, build_operations: Any) -> None:
    def run_after_insert(snapshot: lockstep.Snapshot) -> Any:
        client.commit(f"insert-{table}", [Sql(f"INSERT INTO {table} VALUES (9)")])
        return build_operations(snapshot)

    client.run_transaction(f"reload-{table}", run_after_insert, repeatable=True)


@pytest.mark.parametrize("has_query", [False, True])
@pytest.mark.parametrize("items", [[1, 2, 3], [1, 2, 1], [1, 1, 1]])
def test_takes_one_item_of_an_outer_iterator_and_raises_the_conflict(
    client: lockstep.Client, items: list[int], has_query: bool
) -> None:
    table = create_table(client, "id BIGINT")
    ids = iter(items)

    def write_next_id(snapshot: lockstep.Snapshot) -> list[lockstep.Operation]:
        client.commit(f"insert-{table}", [Sql(f"INSERT INTO {table} VALUES (9)")])
        if has_query:
            snapshot.query(f"FROM {table}")
        return [Overwrite(table, "true", pa.table({"id": [next(ids)]}))]

    with pytest.raises(lockstep.ConflictError, match="repeatable=True"):
        client.run_transaction(f"feed-{table}", write_next_id)
    with pytest.raises(ValueError, match="an earlier call has run its function"):
        client.run_transaction(f"feed-{table}", write_next_id)

    assert list(ids) == items[1:]
    assert read_rows(client, table) == [(9,)]


def test_refuses_second_call_after_function_has_failed(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT")
    divisors = iter([1, 0, 3])

    def append_quotients(_: lockstep.Snapshot) -> list[lockstep.Operation]:
        return [Append(table, pa.table({"id": [6 // divisor for divisor in divisors]}))]

    with pytest.raises(ZeroDivisionError):
        client.run_transaction(f"feed-{table}", append_quotients)
    with pytest.raises(ValueError, match="an earlier call has run its function"):
        client.run_transaction(f"feed-{table}", append_quotients)

    assert read_rows(client, table) == []


def test_consumer_resumes_at_the_position_of_a_rival(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT")
    dataset = table.split(".")[0]

    def load_record(expected: int | None) -> list[lockstep.Operation]:
        offset = expected or 0
        rows = pa.table({"id": [offset]})
        return [Append(table, rows), lockstep.Advance(dataset, table, expected, offset + 1)]

    def consume_record(snapshot: lockstep.Snapshot) -> list[lockstep.Operation]:
        client.commit(f"rival {table}", load_record(None))
        return load_record(snapshot.list_positions(dataset).get(table))

    client.run_transaction(f"consume {table}", consume_record, repeatable=True)

    assert read_rows(client, table) == [(0,), (1,)]
    assert client.list_positions(dataset)[table] == 2


@pytest.mark.parametrize("style", ["query result", "converted", "omitted"])
def test_commits_rerun_that_finds_its_work_done(client: lockstep.Client, style: str) -> None:
    table = create_table(client, "id BIGINT")

    def add_missing_row(snapshot: lockstep.Snapshot) -> list[lockstep.Operation]:
        missing = snapshot.query(f"SELECT 9::BIGINT AS id EXCEPT FROM {table}")
        if style == "converted":
            missing = missing.to_pandas()
        writes = [] if style == "omitted" and missing.num_rows == 0 else [Append(table, missing)]
        return [*writes, Sql(f"INSERT INTO {table} VALUES (1)")]

    run_with_conflict(client, table, add_missing_row)

    assert client.find_outcome(f"reload-{table}#0").state == "refused"
    assert read_rows(client, table) == [(1,), (9,)]


DAY = datetime.date(2027, 1, 1)
MIDNIGHT = datetime.datetime(2027, 1, 1)
NEW_YORK_MIDNIGHT = datetime.datetime.fromisoformat("2027-01-01T00:00-05:00")
NANOSECOND = pd.Timestamp("2027-01-01 00:00:00.000000001")


@pytest.mark.parametrize(
    ("column_type", "values", "expected"),
    [
        ("DOUBLE", [1, np.float16(2.5)], [1.0, 2.5]),
        ("DOUBLE", [np.float16(0.5), np.float32(2.5)], [0.5, 2.5]),
        ("BIGINT", [np.int8(-1), np.uint64(2**53 + 1)], [-1, 2**53 + 1]),
        ("DECIMAL(30,1)", [-1, 2**64], [-1, 2**64]),
        ("DECIMAL(30,1)", [Decimal("0.1"), 1000], [Decimal("0.1"), 1000]),
        ("BOOLEAN", [np.False_, True], [False, True]),
        ("VARCHAR", ["a", np.str_("b")], ["a", "b"]),
        ("DATE", [DAY, MIDNIGHT], [DAY, DAY]),
        ("TIMESTAMP", [DAY, NEW_YORK_MIDNIGHT], [MIDNIGHT, MIDNIGHT.replace(hour=5)]),
        ("TIMESTAMP", [MIDNIGHT, NEW_YORK_MIDNIGHT], [MIDNIGHT, MIDNIGHT.replace(hour=5)]),
        ("TIMESTAMP", [NANOSECOND, np.datetime64("2027-01-01T00:00:00")], [MIDNIGHT] * 2),
    ],
)
def test_stores_each_value_of_an_object_column(
    client: lockstep.Client, column_type: str, values: list[object], expected: list[object]
) -> None:
    table = create_table(client, f"id BIGINT, v {column_type}")
    column = pd.Series([None, values[0], pd.NaT, values[1], np.nan], dtype=object)

    client.commit(f"{table}-rows", [Append(table, pd.DataFrame({"id": range(5), "v": column}))])

    assert read_rows(client, table) == list(enumerate([None, expected[0], None, expected[1], None]))


@pytest.mark.parametrize("dtype", ["object", "category"])
@pytest.mark.parametrize(
    ("column_type", "values", "message"),
    [
        ("TIMESTAMP", [NANOSECOND, datetime.datetime(9999, 12, 31)], "microsecond"),
        ("TIMESTAMP", [DAY, NANOSECOND], "microsecond"),
        ("TIMESTAMPTZ", [NANOSECOND.tz_localize("Asia/Tokyo")], "microsecond"),
        ("DATE", [DAY, MIDNIGHT.replace(hour=12)], "time of day"),
    ],
)
def test_refuses_object_key_that_would_lose_precision(
    client: lockstep.Client, column_type: str, values: list[object], message: str, dtype: str
) -> None:
    table = create_table(client, f"id {column_type} PRIMARY KEY")
    frame = pd.DataFrame({"id": pd.Series(values, dtype=object).astype(dtype)})

    with pytest.raises(lockstep.LockstepError, match=message):
        client.commit(f"{table}-rows", [Upsert(table, frame)], base_version="latest")


def test_ignores_unused_category(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT, day DATE")
    frame = pd.DataFrame({"id": [1, 2], "day": pd.Categorical([DAY, None], categories=[DAY, 0])})

    client.commit(f"{table}-rows", [Append(table, frame)])

    assert read_rows(client, table) == [(1, DAY), (2, None)]


def test_requires_base_version_to_replace_rows(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT PRIMARY KEY")
    rows = pa.table({"id": [1]})

    for operation in (Upsert(table, rows), Overwrite(table, "true", rows), Delete(table, "true")):
        with pytest.raises(lockstep.LockstepError, match="BASE_VERSION_REQUIRED"):
            client.commit("without-base", [operation])


@pytest.mark.parametrize(
    ("condition", "parameter"),
    [
        ("10.00 > $1", Decimal("9.996")),
        ("100 < $1", Decimal("100.4")),
        ("2 * $1 = 200", Decimal("1E+2")),
        ("1 < $1", float("inf")),
        ("DATE '2027-01-07' < $1", datetime.datetime(2027, 1, 7, 12)),
        ("TIMESTAMP '2027-01-07 10:00' = $1", datetime.datetime.fromisoformat("20270107T11+01")),
        ("typeof($1) = 'DATE'", datetime.date(2027, 1, 7)),
        ("typeof($1) = 'UUID'", uuid.UUID(int=7)),
        ("unhex('00ff') = $1", b"\x00\xff"),
        ("NOT list_contains($1, 10.00)", [Decimal("10.004")]),
    ],
)
def test_parameter_keeps_its_type(
    client: lockstep.Client, condition: str, parameter: object
) -> None:
    assert client.query(f"SELECT {condition}", [parameter]).table[0].to_pylist() == [True]


def test_compares_large_value_with_decimal_quotient(client: lockstep.Client) -> None:
    result = client.query("SELECT 10000000000::BIGINT > $1", [Decimal(1) / 3])

    assert result.table[0].to_pylist() == [True]


@pytest.mark.parametrize("index", [range(3), [5, 7, 8]])
def test_refuses_frame_with_rows_but_no_columns(client: lockstep.Client, index: Any) -> None:
    table = create_table(client, "id BIGINT")

    with pytest.raises(ValueError, match="3 rows but no columns"):
        client.commit(f"{table}-rows", [Append(table, pd.DataFrame(index=index))])


def test_accepts_empty_frame_and_frame_with_only_named_index(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT")
    indexed = pd.DataFrame({"id": [5]}).set_index("id")

    client.commit(f"{table}-rows", [Append(table, pd.DataFrame()), Append(table, indexed)])

    assert read_rows(client, table) == [(5,)]


def test_never_drops_rows_without_columns(client: lockstep.Client) -> None:
    table = create_table(client, "id BIGINT")
    try:
        client.commit(f"{table}-rows", [Append(table, pa.table({"id": [1, 2]}).select([]))])
    except (ValueError, lockstep.LockstepError) as error:
        if "column" not in str(error):
            raise
    else:
        assert read_rows(client, table) == [(None,), (None,)]
