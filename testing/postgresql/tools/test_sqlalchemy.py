"""SQLAlchemy and pandas, over psycopg 2 and 3."""

from collections.abc import Iterator
from datetime import UTC, date, datetime
from decimal import Decimal
from uuid import uuid4

import pandas as pd
import pytest
import sqlalchemy as sa
from sqlalchemy.ext.automap import automap_base
from sqlalchemy.orm import Session

from differential.servers import Node


@pytest.fixture(params=["psycopg2", "psycopg"])
def engine(request: pytest.FixtureRequest, node: Node, dataset: str) -> Iterator[sa.Engine]:
    uri = node.uri.replace("postgresql", f"postgresql+{request.param}", 1)
    engine = sa.create_engine(f"{uri}?options=-csearch_path={dataset}")
    yield engine
    engine.dispose()


def test_reflects_tables_and_views(engine: sa.Engine, dataset: str) -> None:
    with engine.begin() as connection:
        connection.execute(sa.text("CREATE VIEW depots AS SELECT depot FROM vehicles"))
    inspector = sa.inspect(engine)
    assert dataset in inspector.get_schema_names()
    assert inspector.default_schema_name == dataset
    assert inspector.get_view_names() == ["depots"]
    assert "vehicles" in inspector.get_view_definition("depots")
    assert not inspector.has_table("absent")
    metadata = sa.MetaData(schema=dataset)
    metadata.reflect(engine)
    assert sorted(metadata.tables) == [
        f"{dataset}.{name}" for name in ("events", "totals", "vehicles")
    ]
    vehicles = metadata.tables[f"{dataset}.vehicles"]
    assert vehicles.primary_key.columns.keys() == ["vehicle_id"]
    assert [str(column.type) for column in vehicles.columns] == ["BIGINT", "VARCHAR"]


def test_round_trips_column_types(engine: sa.Engine) -> None:
    values_by_type = {
        sa.Integer(): 1,
        sa.String(5): "abcde",
        sa.Numeric(10, 2): Decimal("1.25"),
        sa.Float(): 0.1,
        sa.Boolean(): True,
        sa.Date(): date(2027, 1, 7),
        sa.DateTime(timezone=True): datetime(2027, 1, 7, 8, tzinfo=UTC),
        sa.LargeBinary(): b"\x00\xff",
        sa.JSON(): {"a": [1]},
        sa.Uuid(): uuid4(),
    }
    columns = [sa.Column(f"c{index}", type_) for index, type_ in enumerate(values_by_type)]
    table = sa.Table("typed", sa.MetaData(), *columns)
    table.metadata.create_all(engine)
    row = dict(zip(table.columns.keys(), values_by_type.values(), strict=True))
    reflected = sa.Table("typed", sa.MetaData(), autoload_with=engine)
    assert str(reflected.columns.c1.type) == "VARCHAR(5)"
    with engine.begin() as connection:
        connection.execute(table.insert(), [row, row])
        assert connection.execute(reflected.select()).mappings().all() == [row, row]
    table.metadata.drop_all(engine)


def test_session_recovers_from_error_in_nested_transaction(engine: sa.Engine) -> None:
    base = automap_base()
    base.prepare(autoload_with=engine)
    vehicle = base.classes.vehicles
    with Session(engine) as session:
        session.get(vehicle, 8).depot = "West"
        with pytest.raises(sa.exc.IntegrityError), session.begin_nested():
            session.add(vehicle(vehicle_id=7, depot="duplicate"))
        session.add(vehicle(vehicle_id=9, depot="East"))
        session.commit()
        assert sorted(session.scalars(sa.select(vehicle.depot))) == ["East", "North", "West"]


def test_streams_results_through_cursor(engine: sa.Engine) -> None:
    with engine.connect().execution_options(stream_results=True) as connection:
        query = sa.text("SELECT n FROM generate_series(1, :last) n ORDER BY n")
        assert list(connection.scalars(query, {"last": 5000})) == list(range(1, 5001))


@pytest.mark.parametrize(("depots", "expected"), [(["North", "x"], [7]), ([], [])])
def test_binds_array(engine: sa.Engine, depots: list[str], expected: list[int]) -> None:
    query = sa.text("SELECT vehicle_id FROM vehicles WHERE depot = ANY(:depots)")
    with engine.connect() as connection:
        assert connection.scalars(query, {"depots": depots}).all() == expected


def test_pandas_round_trips_frame(engine: sa.Engine, dataset: str) -> None:
    uri = engine.url.set(query={}).render_as_string(hide_password=False)
    times = pd.to_datetime(["2027-01-07 08:00", None])
    frame = pd.DataFrame({"n": [1, 2], "x": [0.5, None], "Name": ["a", None], "time": times})
    frame.to_sql("frame", uri, schema=dataset)
    frame.to_sql("frame", uri, schema=dataset, if_exists="replace")
    actual = pd.read_sql_table("frame", uri, schema=dataset)
    pd.testing.assert_frame_equal(actual, frame.reset_index())
    frame.to_sql("frame", engine, if_exists="append")
    assert pd.read_sql("SELECT sum(n) FROM frame", engine)["sum"].tolist() == [6]
