"""Tests of psql and psycopg against a real cluster."""

import datetime
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Any

import psycopg
import pytest
from psycopg.types import TypeInfo
from psycopg.types.json import Json

import lockstep

ROOT = Path(__file__).parents[3]
LAUNCHER = ROOT / "bin" / "lockstep"
MANUAL = (ROOT / "docs" / "guides" / "postgresql.md").read_text()
PANEL_SQL = """
    SELECT date_trunc('hour', ts) AS hour, count(*), max(speed) FROM events
    WHERE customer_id = ANY(%s) AND ts >= %s::timestamptz - %s GROUP BY 1 ORDER BY 1"""

Connection = psycopg.Connection[tuple[Any, ...]]
requires_psql = pytest.mark.skipif(not shutil.which("psql"), reason="psql is not on the PATH")


@pytest.fixture(scope="module")
def cluster_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("cluster")
    options = ["--nodes", "2", "--catalog-nodes", "1"]
    try:
        subprocess.run([LAUNCHER, "cluster", "up", "--dir", directory, *options], check=True)
        yield directory
    finally:
        subprocess.run([LAUNCHER, "cluster", "down", "--dir", directory], check=True)


@pytest.fixture(autouse=True)
def ports(cluster_directory: Path, monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """Points libpq at the first node, and returns the PostgreSQL ports of all nodes."""
    cluster = json.loads((cluster_directory / "cluster.json").read_text())
    found = [process["pg_port"] for process in cluster["processes"] if process.get("pg_port")]
    for name in [name for name in os.environ if name.startswith("PG")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("PGHOST", "127.0.0.1")
    monkeypatch.setenv("PGPORT", str(found[0]))
    monkeypatch.setenv("PGUSER", "lockstep")
    monkeypatch.setenv("PGPASSWORD", cluster["token"])
    return found


@pytest.fixture
def dataset(ports: list[int], monkeypatch: pytest.MonkeyPatch) -> str:
    """Creates a dataset with two tables, and makes it the default of new connections."""
    name = f"d{uuid.uuid4().hex}"
    monkeypatch.setenv("PGOPTIONS", f"-c search_path={name}")
    with psycopg.connect() as connection:
        connection.execute(f"""
            CREATE SCHEMA {name};
            CREATE TABLE events (ts TIMESTAMPTZ NOT NULL, customer_id BIGINT, speed DOUBLE);
            CREATE TABLE totals (customer_id BIGINT PRIMARY KEY, event_count BIGINT);
            INSERT INTO totals VALUES (1, 0)""")
    return name


def run_psql(script: str) -> subprocess.CompletedProcess[str]:
    arguments = ["psql", "--no-psqlrc", "--no-align", "--set=ON_ERROR_STOP=1"]
    return subprocess.run(arguments, input=script, capture_output=True, text=True, check=False)


def get_psql_lines(script: str) -> list[str]:
    result = run_psql(script)
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout.splitlines()


def add_event(connection: Connection) -> None:
    with connection.transaction():
        connection.execute("INSERT INTO events VALUES (now(), %s, %s)", [1, 80.5])
        connection.execute("UPDATE totals SET event_count = event_count + 1")


def read_counts(connection: Connection) -> list[Any]:
    queries = ["SELECT count(*) FROM events", "SELECT event_count FROM totals"]
    return [connection.execute(sql).fetchall()[0][0] for sql in queries]


@requires_psql
def test_examples_of_the_manual() -> None:
    sql_examples = re.findall(r"```sql\n(.*?)```", MANUAL, re.DOTALL)
    (python_example,) = re.findall(r"```python\n(.*?)```", MANUAL, re.DOTALL)

    lines = get_psql_lines("".join(sql_examples))
    exec(python_example, {})

    assert {"COPY 2", "COMMIT", "2026-03-01 08:00:00+00|3|92.5"} <= set(lines)
    assert get_psql_lines("SELECT event_count FROM fleet.totals")[1] == "4"


@requires_psql
def test_psql_describes_relations(dataset: str) -> None:
    lines = get_psql_lines(
        "CREATE VIEW fast AS SELECT ts FROM events;\n"
        "\\dn\n\\dt\n\\dv\n\\di\n\\d totals\n\\d+ events\n\\d+ fast\n\\dt+\n\\l\n"
    )

    assert {
        f"{dataset}|lockstep",
        f"{dataset}|events|table|lockstep",
        f"{dataset}|fast|view|lockstep",
        "customer_id|bigint||not null|",
        '    "totals_pkey" PRIMARY KEY, btree (customer_id)',
        f'SELECT "ts" FROM "{dataset}"."events"',
    } <= set(lines)


@requires_psql
def test_psql_shows_a_token_only_its_dataset(
    dataset: str, cluster_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    get_psql_lines("CREATE SCHEMA secret; CREATE TABLE secret.secret_table (id BIGINT)")
    arguments = ["token", "create", "test", "--write", dataset, "--dir", str(cluster_directory)]
    output = subprocess.check_output([LAUNCHER, *arguments], text=True)
    monkeypatch.setenv("PGPASSWORD", re.findall(r"lst_\w+", output)[0])

    listing = "\n".join(get_psql_lines("\\dn\n\\dt *.*\n\\d *.*\n"))

    assert "totals" in listing
    assert "secret" not in listing
    read_error = run_psql("SELECT * FROM secret.secret_table").stderr
    assert "lacks the right to read dataset 'secret'" in read_error
    write_error = run_psql("INSERT INTO secret.secret_table VALUES (1)").stderr
    assert "may not write" in write_error


@pytest.mark.usefixtures("dataset")
@pytest.mark.parametrize("placeholder", ["%t", "%b", "inlined"])
def test_psycopg_round_trips_every_type(placeholder: str) -> None:
    values = {
        "BOOLEAN": True,
        "SMALLINT": -7,
        "BIGINT": 2**63 - 1,
        "DOUBLE": 1.25e-300,
        "DECIMAL(20,8)": Decimal("-10000.00000001"),
        "VARCHAR": "it's \\ é😀",
        "BLOB": b"\x00\xff\\x",
        "UUID": uuid.UUID(int=2**127 + 1),
        "DATE": datetime.date(1969, 7, 20),
        "TIMESTAMP": datetime.datetime(1999, 12, 31, 23, 59, 59, 10),
        "TIMESTAMPTZ": datetime.datetime.fromisoformat("2026-03-29T03:30:00.5+02:00"),
    }
    columns = ", ".join(f"c{index} {name}" for index, name in enumerate(values))
    markers = ", ".join([placeholder.replace("inlined", "%s")] * (len(values) + 1))

    with psycopg.connect() as connection:
        connection.execute(f"CREATE TABLE t ({columns}, document JSON)")
        cursor_class = psycopg.ClientCursor if placeholder == "inlined" else psycopg.Cursor
        parameters = [*values.values(), Json({"a": [1]})]
        cursor_class(connection).execute(f"INSERT INTO t VALUES ({markers})", parameters)
        rows = connection.execute("SELECT * FROM t", binary=placeholder == "%b").fetchall()

    assert rows == [(*values.values(), {"a": [1]})]


@pytest.mark.usefixtures("dataset")
def test_psycopg_loads_rows_and_runs_a_panel() -> None:
    start = datetime.datetime(2026, 3, 1, tzinfo=datetime.UTC)
    hour = datetime.timedelta(hours=1)

    with psycopg.connect(autocommit=True) as connection, connection.cursor() as cursor:
        with cursor.copy("COPY events FROM STDIN") as copy:
            for minute in range(180):
                copy.write_row((start + hour * minute / 60, minute % 3, float(minute)))
        cursor.executemany("INSERT INTO events VALUES (%s, %s, %s)", [(start + hour, 1, None)] * 3)

        # psycopg prepares a statement from its sixth execution on.
        for _ in range(7):
            rows = cursor.execute(PANEL_SQL, [[0, 1], start + 2 * hour, hour]).fetchall()
            assert rows == [(start + hour, 43, 118.0), (start + 2 * hour, 40, 178.0)]
        assert getattr(TypeInfo.fetch(connection, "int8"), "array_oid", None) == 1016


@pytest.mark.usefixtures("dataset")
def test_statements_of_a_transaction_agree_while_commits_land(ports: list[int]) -> None:
    stop = threading.Event()

    def write_events() -> None:
        with psycopg.connect(port=ports[1]) as writer:
            while not stop.is_set():
                add_event(writer)

    observed_counts: set[int] = set()
    with ThreadPoolExecutor() as executor, psycopg.connect() as reader:
        writing = executor.submit(write_events)
        try:
            while len(observed_counts) < 30 and not writing.done():
                event_count, total = read_counts(reader)
                assert [total, *read_counts(reader)] == [event_count] * 3
                reader.commit()
                observed_counts.add(event_count)
        finally:
            stop.set()
        writing.result()


@pytest.mark.usefixtures("dataset")
def test_psycopg_sees_a_conflict_between_nodes(ports: list[int]) -> None:
    with psycopg.connect(port=ports[0]) as first, psycopg.connect(port=ports[1]) as second:
        first.execute("UPDATE totals SET event_count = event_count + 100")
        add_event(second)

        with pytest.raises(psycopg.errors.SerializationFailure):
            first.commit()

        assert read_counts(first) == [1, 1]


def test_chaos_records_every_client(
    cluster_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "clients" / "python" / "src"))
    history = tmp_path / "history.jsonl"
    options = ["--run=run", "--duration=4s", f"--history={history}", f"--python={sys.executable}"]
    subprocess.run([LAUNCHER, "chaos", "record", "--dir", cluster_directory, *options], check=True)

    check = subprocess.run([LAUNCHER, "chaos", "check", history], capture_output=True, text=True)

    assert check.returncode == 0, check.stdout
    for interface in ["http", "postgresql", "java-client", "python-client"]:
        assert f"commit requests through {interface}" in check.stdout
        assert f"pages through {interface}" in check.stdout


def test_view_has_the_same_values_over_http(cluster_directory: Path) -> None:
    schema = f"views_{uuid.uuid4().hex}"
    with psycopg.connect(autocommit=True, options="-c TimeZone=Asia/Tokyo") as connection:
        connection.execute(
            f"""CREATE SCHEMA {schema};
            CREATE TABLE {schema}.t (n integer, ts timestamptz, payload json);
            INSERT INTO {schema}.t VALUES (1000001, '2026-03-01 20:00Z', '{{"a": 1, "a": 1.50}}');
            CREATE VIEW {schema}.v AS SELECT n / 2 AS half, n / 999999.0 - 1 AS growth,
                ts::date AS day, payload->>'a' AS a FROM {schema}.t"""
        )
        rows = connection.execute(f"SELECT * FROM {schema}.v").fetchall()
        connection.execute("SET TimeZone = 'UTC'")
        utc_rows = connection.execute(f"SELECT * FROM {schema}.v").fetchall()
    table = (
        lockstep.Client.from_cluster_directory(cluster_directory).query(f"FROM {schema}.v").table
    )

    assert rows == [(500000, Decimal("0.000002000002"), datetime.date(2026, 3, 2), "1.50")]
    assert utc_rows == [(500000, Decimal("0.000002000002"), datetime.date(2026, 3, 1), "1.50")]
    assert [tuple(row.values()) for row in table.to_pylist()] == utc_rows
