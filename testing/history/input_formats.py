"""Encodes the rows of ``telemetry_rows`` in each input format."""

import base64
import datetime
import decimal
import gzip
import io
import json
import math
import random
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet

ARROW_STREAM = "application/vnd.apache.arrow.stream"
CONTENT_TYPES = {
    "arrow": ARROW_STREAM,
    "arrow_other_types": ARROW_STREAM,
    "parquet": "application/vnd.apache.parquet",
    "csv": "text/csv",
    "ndjson": "application/x-ndjson",
}
JSON_ROWS = "json_rows"


def encode_part(rows: pa.Table, input_format: str, layout_seed: int) -> bytes:
    """``layout_seed`` varies only what a retry may change (docs/guides/ingest.md, "Retries")."""
    layout = random.Random(layout_seed)
    output = io.BytesIO()
    if input_format == "arrow":
        _write_arrow(_vary_columns(rows, layout), layout, output)
    elif input_format == "arrow_other_types":
        _write_arrow(_vary_columns(_use_other_types(rows), layout), layout, output)
    elif input_format == "parquet":
        pyarrow.parquet.write_table(rows, output, row_group_size=20_000, data_page_size=1 << 16)
    elif input_format == "csv":
        output.write(encode_csv(rows))
    else:
        output.write("\n".join(map(json.dumps, _convert_rows(rows))).encode())
    content = output.getvalue()
    return gzip.compress(content, 1) if layout.random() < 0.1 else content


def encode_json_rows(rows: pa.Table, layout_seed: int) -> list[dict[str, Any]]:
    layout = random.Random(layout_seed)
    has_explicit_nulls = layout.random() < 0.5
    return [
        {name: value for name, value in row.items() if has_explicit_nulls or value is not None}
        for row in _convert_rows(_vary_columns(rows, layout))
    ]


def encode_csv(rows: pa.Table) -> bytes:
    """Returns CSV with a header, which both an upload and ``COPY`` accept."""
    payloads = [
        None if value is None else "\\x" + value.hex() for value in rows["payload"].to_pylist()
    ]
    output = io.BytesIO()
    pyarrow.csv.write_csv(_replace_column(rows, "payload", pa.array(payloads, pa.string())), output)
    return output.getvalue()


def swap_two_values(rows: pa.Table, seed: int) -> pa.Table | None:
    """Returns ``rows`` with two unequal values of one column swapped, if it finds such values."""
    choices = random.Random(seed)
    for _ in range(20):
        name = choices.choice(rows.column_names)
        first, second = choices.randrange(len(rows)), choices.randrange(len(rows))
        if str(rows[name][first]) != str(rows[name][second]):
            indexes = list(range(len(rows)))
            indexes[first], indexes[second] = second, first
            return _replace_column(rows, name, rows[name].take(indexes))
    return None


def _replace_column(rows: pa.Table, name: str, values: Any) -> pa.Table:
    return rows.set_column(rows.column_names.index(name), name, values)


def _vary_columns(rows: pa.Table, layout: random.Random) -> pa.Table:
    names = [
        name
        for name in rows.column_names
        if rows[name].null_count < len(rows) or layout.random() < 0.5
    ]
    if layout.random() < 0.5:
        layout.shuffle(names)
    new_names = [name.upper() if layout.random() < 0.1 else name for name in names]
    return rows.select(names).rename_columns(new_names)


def _use_other_types(rows: pa.Table) -> pa.Table:
    """Gives columns Arrow types that differ from the table's, but hold the same values."""
    rows = rows.combine_chunks()
    trip_ids = [value and bytes.fromhex(value) for value in rows["trip_id"].to_pylist()]
    columns = {
        "tenant_id": rows["tenant_id"].cast(pa.int64()),
        "vehicle_id": rows["vehicle_id"].cast(pa.uint32()),
        "trip_id": pa.array(trip_ids, pa.binary(16)),
        "event_time": rows["event_time"].cast(pa.timestamp("ns", "Asia/Tokyo")),
        "service_day": rows["service_day"].cast(pa.date64()),
        "gear": pc.dictionary_encode(rows["gear"].cast(pa.int32())),
        "speed": rows["speed"].cast(pa.float32()),
        "heading": rows["heading"].cast(pa.float64()),
        "fuel": rows["fuel"].cast(pa.decimal128(20, 5)),
        "cost": rows["cost"].cast(pa.decimal256(40, 2)),
        "status": pc.dictionary_encode(rows["status"]),
        "note": rows["note"].cast(pa.large_string()),
        "payload": rows["payload"].cast(pa.large_binary()),
        "attributes": rows["attributes"].cast(pa.string_view()),
        "extra": rows["extra"].cast(pa.uint8()),
    }
    for name, values in columns.items():
        rows = _replace_column(rows, name, values)
    return rows


def _write_arrow(rows: pa.Table, layout: random.Random, output: io.BytesIO) -> None:
    options = pa.ipc.IpcWriteOptions(compression=layout.choice([None, None, "lz4", "zstd"]))
    create_writer = layout.choice([pa.ipc.new_stream, pa.ipc.new_stream, pa.ipc.new_file])
    with create_writer(output, rows.schema, options=options) as writer:
        writer.write_table(rows, max_chunksize=layout.choice([None, None, 8192, 4099, 333]))


def _convert_rows(rows: pa.Table) -> list[dict[str, Any]]:
    return [
        {name: _convert_value(value) for name, value in row.items()} for row in rows.to_pylist()
    ]


def _convert_value(value: object) -> object:
    match value:
        case bytes():
            return base64.b64encode(value).decode()
        case datetime.date():
            return value.isoformat()
        case decimal.Decimal():
            return f"{value:f}"
        case float() if not math.isfinite(value):
            return json.dumps(value)
    return value
