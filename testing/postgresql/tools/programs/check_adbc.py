"""Reads, loads and describes tables with ADBC. The arguments are a URI and a dataset."""

import sys

import pyarrow as pa
from adbc_driver_postgresql import dbapi

uri, dataset = sys.argv[1:]
with dbapi.connect(f"{uri}?options=-csearch_path%3D{dataset}") as connection:
    with connection.cursor() as cursor:
        cursor.execute("SELECT * FROM events ORDER BY distance_m")
        assert cursor.fetch_arrow_table()["distance_m"].to_pylist() == [100, 200, 300]
        table = pa.table({"n": [1, 2], "x": [0.5, None], "s": ["a", None], "b": [b"\0", b""]})
        assert cursor.adbc_ingest("loaded", table) == 2
        cursor.executemany("INSERT INTO vehicles VALUES ($1, $2)", [(1, "a"), (2, "b")])
        connection.commit()
        cursor.execute("SELECT * FROM loaded ORDER BY n")
        assert cursor.fetch_arrow_table() == table
        cursor.execute("SELECT count(*) FROM vehicles")
        assert cursor.fetchall() == [(4,)]
    assert connection.adbc_get_table_schema("loaded") == table.schema
    [catalog] = connection.adbc_get_objects(db_schema_filter=dataset).read_all().to_pylist()
    tables = catalog["catalog_db_schemas"][0]["db_schema_tables"]
    assert sorted(entry["table_name"] for entry in tables) == [
        "events",
        "loaded",
        "totals",
        "vehicles",
    ]
