"""Compares PyIceberg's results with Lockstep's on the cluster that bin/test-iceberg has started."""

import json
import os
import uuid
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet
import pytest
import requests
import s3fs
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import ForbiddenError, NoSuchTableError, UnauthorizedError
from pyiceberg.io.pyarrow import PyArrowFileIO

import lockstep

CLUSTER_DIRECTORY = Path(os.environ["LOCKSTEP_TEST_CLUSTER"])
CLUSTER = json.loads((CLUSTER_DIRECTORY / "cluster.json").read_text())
URLS_BY_ROLE = {process["role"]: process.get("url") for process in CLUSTER["processes"]}
STORE_CREDENTIALS = CLUSTER["store_credentials"]
SIGNED_READS = {"py-io-impl": "pyiceberg.io.fsspec.FsspecFileIO"}
CLIENT = lockstep.Client.from_cluster_directory(CLUSTER_DIRECTORY)

# As docs/guides/iceberg.md says. Tables and threads would otherwise replace each other's signer.
s3fs.S3FileSystem.cachable = False


def commit_sql(*statements):
    operations = [lockstep.Sql(statement) for statement in statements]
    return CLIENT.commit(uuid.uuid4().hex, operations, base_version="latest").version


def create_dataset():
    dataset = "d" + uuid.uuid4().hex
    commit_sql(f"CREATE SCHEMA {dataset}")
    return dataset


def post_json(path, body):
    headers = {"Authorization": f"Bearer {CLUSTER['token']}", "Idempotency-Key": uuid.uuid4().hex}
    response = requests.post(URLS_BY_ROLE["node"] + path, json=body, headers=headers, timeout=60)
    assert response.ok, response.text
    return response.json()


def open_catalog(warehouse, token=CLUSTER["token"], store_properties=SIGNED_READS):
    properties = {
        "uri": URLS_BY_ROLE["node"] + "/iceberg",
        "warehouse": str(warehouse),
        "token": token,
        **store_properties,
        # The catalog also sends these two. Without them, readers would contact Amazon S3.
        "s3.endpoint": URLS_BY_ROLE["store"],
        "s3.region": "us-east-1",
    }
    return RestCatalog("lockstep", **properties)


def assert_same_rows(version, table, condition="true"):
    scan = open_catalog(version).load_table(table).scan(row_filter=condition)
    actual = scan.to_arrow().sort_by("id")
    expected = CLIENT.query(f"FROM {table} WHERE {condition} ORDER BY id", version=version).table
    assert actual.num_rows > 0
    assert format_rows(actual) == format_rows(expected)


def format_rows(table):
    return [{name: str(value) for name, value in row.items()} for row in table.to_pylist()]


def list_data_files(version, table):
    scan = open_catalog(version).load_table(table).scan()
    return [task.file.file_path for task in scan.plan_files()]


def test_reads_new_commits_through_live_warehouse():
    table = create_dataset() + ".events"
    commit_sql(f"CREATE TABLE {table} AS SELECT 1 AS id")
    catalog = open_catalog("live")
    loaded_table = catalog.load_table(table)
    commit_sql(f"INSERT INTO {table} VALUES (2)")

    assert loaded_table.scan().to_arrow().num_rows == 1
    assert catalog.load_table(table).scan().to_arrow().num_rows == 2


def test_applies_pending_upserts_and_deletes():
    table = create_dataset() + ".vehicles"
    commit_sql(f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, depot VARCHAR, device UUID)")
    commit_sql(f"INSERT INTO {table} SELECT i, 'North', uuid() FROM range(10) t(i)")
    version = commit_sql(
        f"INSERT OR REPLACE INTO {table} VALUES (3, 'South', NULL)",
        f"DELETE FROM {table} WHERE id > 7",
    )

    assert_same_rows(version, table)


@pytest.mark.parametrize("constraint", ["PRIMARY KEY", "NOT NULL"])
def test_applies_delete_files_to_large_files(constraint):
    table = create_dataset() + ".events"
    commit_sql(f"CREATE TABLE {table} (id BIGINT {constraint}, note VARCHAR)")
    commit_sql(f"INSERT INTO {table} SELECT i, md5(i::VARCHAR) FROM range(130000) t(i)")
    version = commit_sql(
        f"DELETE FROM {table} WHERE id % 1000 = 7",
        f"UPDATE {table} SET note = 'changed' WHERE id IN (0, 129999)",
    )

    tasks = open_catalog(version).load_table(table).scan().plan_files()
    assert any(task.delete_files and "/data/" in task.file.file_path for task in tasks)
    assert_same_rows(version, table)
    assert_same_rows(version, table, "id > 125000")


@pytest.mark.parametrize("row_count", [100, 80_000])
def test_reads_column_types_before_and_after_schema_changes(row_count):
    table = create_dataset() + ".readings"
    commit_sql(f"""
        CREATE TABLE {table} (id BIGINT NOT NULL, a BOOLEAN, b SMALLINT, c INTEGER, d FLOAT,
          e DOUBLE, f DECIMAL(9,2), g DECIMAL(20,4), h VARCHAR, k BLOB, m JSON, n DATE,
          o TIMESTAMP, p TIMESTAMPTZ)""")
    version = commit_sql(
        f"""
        INSERT INTO {table} SELECT i, i % 2 = 0, i % 100, i - 50, i / 4, i / 8, i - 50.25,
          i - 50.0625, md5(i::VARCHAR), unhex(md5(i::VARCHAR)),
          '[' || i || ']', DATE '1969-12-01' + i::INTEGER,
          TIMESTAMP '1969-12-31 23:59:59.000001' + to_seconds(i),
          TIMESTAMPTZ '2027-01-07 12:00:00.000001+00' + to_seconds(i)
        FROM range({row_count}) t(i)""",
        f"INSERT INTO {table} (id) VALUES (-1)",
    )
    expected_directory = "/exports/" if row_count == 100 else "/data/"
    assert any(expected_directory in path for path in list_data_files(version, table))
    assert_same_rows(version, table, "id < 200")

    actions = ["ALTER c TYPE BIGINT", "ALTER d TYPE DOUBLE", "ALTER f TYPE DECIMAL(20,2)"]
    actions += ["RENAME e TO renamed", "DROP a", "ADD a VARCHAR"]
    version = commit_sql(*(f"ALTER TABLE {table} {action}" for action in actions))
    assert_same_rows(version, table, "c < 0 AND a IS NULL")


@pytest.mark.parametrize("condition", ["n < 3000000000", "x > 0.1", "d < 99999999999.00"])
def test_filters_widened_column_in_its_new_type(condition):
    table = create_dataset() + ".readings"
    commit_sql(
        f"CREATE TABLE {table} (id BIGINT, n INTEGER, x FLOAT, d DECIMAL(9,2), note VARCHAR)",
        f"INSERT INTO {table} SELECT i, nullif(i, 7), 0.1, i, md5(i::TEXT) FROM range(80000) t(i)",
    )
    actions = ["n TYPE BIGINT", "x TYPE DOUBLE", "d TYPE DECIMAL(18,2)"]
    version = commit_sql(*(f"ALTER TABLE {table} ALTER {action}" for action in actions))

    assert_same_rows(version, table, condition)


def import_rows(table, rows, key_suffix="", **options):
    store = pyarrow.fs.S3FileSystem(
        access_key=STORE_CREDENTIALS["access_key_id"],
        secret_key=STORE_CREDENTIALS["secret_access_key"],
        endpoint_override=URLS_BY_ROLE["store"],
        region="us-east-1",
    )
    pyarrow.parquet.write_table(rows, f"archive/{table}{key_suffix}", filesystem=store, **options)
    uri = f"s3://archive/{table}{key_suffix}"
    operation = {"op": "import", "table": table, "uris": [uri]}
    return post_json("/v1/commits", {"operations": [operation]})["version"]


def test_reads_copy_of_imported_file():
    table = create_dataset() + ".archive"
    commit_sql(f"CREATE TABLE {table} (added DATE, note VARCHAR, id BIGINT)")
    version = import_rows(table, pa.table({"id": [1, 2], "note": ["a", "b"]}))

    assert ["/exports/imports/" in path for path in list_data_files(version, table)] == [True]
    assert_same_rows(version, table, "id > 1")


@pytest.mark.parametrize(
    ("column_type", "arrow_type", "value"),
    [
        ("BLOB", pa.binary(2), b"ab"),
        ("JSON", pa.json_(), "[1]"),
        ("TIMESTAMPTZ", pa.timestamp("us", "Asia/Tokyo"), datetime(2027, 1, 7, tzinfo=UTC)),
        ("DECIMAL(10,2)", pa.decimal256(10, 2), Decimal("1.01")),
    ],
)
def test_reads_imported_column_of_unusual_type(column_type, arrow_type, value):
    table = create_dataset() + ".archive"
    commit_sql(f"CREATE TABLE {table} (content {column_type})")
    version = import_rows(table, pa.table({"content": pa.array([value], arrow_type)}))

    rows = open_catalog(str(version)).load_table(table).scan().to_arrow()

    assert rows.to_pylist() == [{"content": value}]


@pytest.mark.parametrize("key_suffix", ["#1", "?1"])
def test_reads_imported_file_with_delimiter_in_its_key(key_suffix):
    table = create_dataset() + ".archive"
    commit_sql(f"CREATE TABLE {table} (id BIGINT)")

    assert_same_rows(import_rows(table, pa.table({"id": [1]}), key_suffix), table)


def test_reads_imported_booleans_of_version_2_pages():
    table = create_dataset() + ".archive"
    commit_sql(f"CREATE TABLE {table} (id BIGINT, active BOOLEAN, seen_at TIMESTAMPTZ)")
    rows = pa.table({"id": [1], "active": [True], "seen_at": [datetime(2027, 1, 7, tzinfo=UTC)]})
    version = import_rows(table, rows, data_page_version="2.0")

    assert_same_rows(version, table)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/iceberg-float-filters.md"
)
def test_range_includes_nan():
    table = create_dataset() + ".readings"
    version = commit_sql(
        f"CREATE TABLE {table} (id BIGINT, x DOUBLE)",
        f"INSERT INTO {table} VALUES (1, 2), (2, 'NaN')",
    )

    assert_same_rows(version, table, "x > 1")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/iceberg-float-filters.md"
)
def test_not_in_omits_null():
    table = create_dataset() + ".readings"
    version = commit_sql(
        f"CREATE TABLE {table} (id BIGINT, x BIGINT)",
        f"INSERT INTO {table} VALUES (1, 3), (2, NULL)",
    )

    assert_same_rows(version, table, "x NOT IN (1, 2)")


def test_filters_column_that_a_large_file_lacks():
    table = create_dataset() + ".orders"
    commit_sql(
        f"CREATE TABLE {table} AS SELECT i AS id, md5(i::TEXT) AS note FROM range(100000) r(i)"
    )
    commit_sql(f"ALTER TABLE {table} ADD COLUMN status VARCHAR")
    version = commit_sql(f"INSERT INTO {table} VALUES (-1, '', 'late')")

    assert_same_rows(version, table, "status != 'ok'")


def test_token_reads_only_its_dataset():
    readable, other = create_dataset(), create_dataset()
    commit_sql(*(f"CREATE TABLE {dataset}.t (id BIGINT)" for dataset in (readable, other)))
    token = post_json("/v1/tokens", {"name": "pyiceberg", "read": [readable]})["token"]
    catalog = open_catalog("latest", token)

    assert catalog.list_namespaces() == [(readable,)]
    assert catalog.list_tables(readable) == [(readable, "t")]
    assert catalog.load_table(f"{readable}.t").scan().to_arrow().num_rows == 0
    with pytest.raises(NoSuchTableError):
        catalog.load_table(f"{readable}.missing")
    with pytest.raises(ForbiddenError):
        catalog.list_tables(other)
    with pytest.raises(ForbiddenError):
        catalog.load_table(f"{other}.t")
    with pytest.raises(UnauthorizedError):
        open_catalog("latest", "wrong-token")


def test_reads_with_own_credentials_and_without_s3fs() -> None:
    name = create_dataset() + ".t"
    version = commit_sql(f"CREATE TABLE {name} AS SELECT 1 AS id")
    credentials = {
        "s3.access-key-id": STORE_CREDENTIALS["access_key_id"],
        "s3.secret-access-key": STORE_CREDENTIALS["secret_access_key"],
    }

    table = open_catalog(version, store_properties=credentials).load_table(name)

    assert isinstance(table.io, PyArrowFileIO)
    assert table.scan().to_arrow().to_pylist() == [{"id": 1}]


def test_reads_two_tables_alternately() -> None:
    dataset = create_dataset()
    version = commit_sql(*(f"CREATE TABLE {dataset}.t{n} AS SELECT {n} AS id" for n in range(2)))
    tables = [open_catalog(version).load_table(f"{dataset}.t{n}") for n in range(2)]

    for index in [0, 1, 0, 1]:
        assert tables[index].scan().to_arrow().to_pylist() == [{"id": index}]
