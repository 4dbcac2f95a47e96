"""Seeded rows with every column type, skewed tenants, NULLs, late rows and wrong clocks."""

import datetime
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

TENANT_COUNT = 400
VEHICLES_PER_TENANT = 150
TRIP_COUNT = 300_000
HOUR_US = 3600 * 10**6
STATUSES = ["driving", "idle", "parked", "", "Idle", "über", "zz", "充電中", "o'clock", 'a,"b"']
WRONG_CLOCKS_US = [-1, 0, 978_307_200 * 10**6, 4_070_908_800 * 10**6]  # 1969, 1970, 2001, 2099

COLUMN_TYPES = {
    "tenant_id": "INTEGER",
    "vehicle_id": "BIGINT",
    "trip_id": "UUID",
    "event_time": "TIMESTAMPTZ",
    "local_time": "TIMESTAMP",
    "service_day": "DATE",
    "is_moving": "BOOLEAN",
    "gear": "SMALLINT",
    "distance_m": "INTEGER",
    "odometer": "BIGINT",
    "speed": "DOUBLE",
    "heading": "FLOAT",
    "fuel": "DECIMAL(9,3)",
    "cost": "DECIMAL(18,2)",
    "balance": "DECIMAL(38,10)",
    "status": "VARCHAR",
    "note": "VARCHAR",
    "payload": "BLOB",
    "attributes": "JSON",
    "extra": "INTEGER",
    "spare": "INTEGER",
}
KEY_COLUMNS = {
    "events": [],
    "trips": ["trip_id"],
    "positions": ["vehicle_id"],
    "accounts": ["tenant_id", "note"],
}
_NOTE_PREFIXES = ["", "a", "ab ", "zone/", "é", "\U0001f69a", "line\nbreak ", "long" * 20]


@dataclass(frozen=True)
class RowSpec:
    """Determines a batch of rows, so that a history need not store them."""

    kind: str
    seed: int
    row_count: int
    time_us: int
    shared_key: int | None = None
    """For ``accounts``, the only key that other batches can have too."""


def get_table_kind(table: str) -> str:
    """Returns ``trips`` for ``d.trips`` and for its clone ``d.trips_copy``."""
    return table.partition(".")[2].removesuffix("_copy")


def format_table_definition(table: str) -> str:
    kind = get_table_kind(table)
    columns = [
        f"{name} {type_name}{' NOT NULL' if name in list_required_columns(kind) else ''}"
        for name, type_name in COLUMN_TYPES.items()
    ]
    if KEY_COLUMNS[kind]:
        columns.append(f"PRIMARY KEY ({', '.join(KEY_COLUMNS[kind])})")
    latest_by = " LATEST BY (event_time)" if kind == "positions" else ""
    return f"CREATE TABLE {table} ({', '.join(columns)}){latest_by}"


def list_required_columns(kind: str) -> list[str]:
    return ["vehicle_id", *KEY_COLUMNS[kind], *(["event_time"] if kind == "positions" else [])]


def format_timestamp(time_us: int) -> str:
    return str(datetime.datetime(1970, 1, 1) + datetime.timedelta(microseconds=time_us))


def format_trip_ids(trip_indexes: Any) -> pa.Array:
    """Hashes each index to a UUID, as 32 hexadecimal digits."""
    multipliers = np.array([0x9E3779B97F4A7C15, 0xD1B54A32D192ED03], np.uint64)
    hashes = np.outer(np.asarray(trip_indexes, np.uint64), multipliers)
    digits = pa.py_buffer(hashes.astype(">u8").tobytes().hex().encode())
    return pa.Array.from_buffers(pa.binary(32), len(hashes), [None, digits]).cast(pa.string())


def generate_rows(spec: RowSpec) -> pa.Table:
    random = np.random.default_rng(spec.seed)
    columns = _generate_columns(spec, random)
    required_columns = list_required_columns(spec.kind)
    for name, values in columns.items():
        if name in required_columns:
            continue
        is_clustering_column = name in ("tenant_id", "event_time")
        fractions = [0, 0, 0.002] if is_clustering_column else [0, 0, 0.01, 0.2, 0.2, 0.97, 1]
        is_null = random.random(spec.row_count) < random.choice(fractions)
        is_constant = not is_clustering_column and random.random() < 0.1
        indexes = np.arange(spec.row_count) * (not is_constant)
        columns[name] = values.take(pa.array(indexes, mask=is_null))
    rows = pa.table(columns)
    order = [[], [], ["event_time"], ["tenant_id", "event_time"]][random.integers(4)]
    return rows.sort_by([(name, "ascending") for name in order]) if order else rows


def _generate_columns(spec: RowSpec, random: np.random.Generator) -> dict[str, pa.Array]:
    row_count = spec.row_count

    def draw_integers(low: int, high: int) -> Any:
        return random.integers(low, high, row_count)

    def mix_in(values: Any, outliers: list[Any], fraction: Any) -> Any:
        is_outlier = random.random(row_count) < fraction
        return np.where(is_outlier, random.choice(outliers, row_count), values)

    def draw_texts(vocabulary: list[Any]) -> pa.Array:
        return pa.array(vocabulary).take(draw_integers(0, len(vocabulary)))

    tenant_ids = (random.random(row_count) ** 3 * TENANT_COUNT).astype(np.int32)
    if random.random() < 0.1:
        tenant_ids[:] = tenant_ids[0]
    vehicle_ids = tenant_ids.astype(np.int64) * 1000 + draw_integers(0, VEHICLES_PER_TENANT)
    if spec.kind == "positions":  # An upsert can move a vehicle to another tenant.
        tenant_ids = mix_in(tenant_ids, [0, 1, 7], 0.02).astype(np.int32)
    # Whole minutes give LATEST BY many ties.
    step_us = 60 * 10**6 if spec.kind == "positions" else int(random.choice([1, 1000, 10**6]))
    is_late = random.random(row_count) < random.choice([0, 0.02, 0.02, 1])
    times = spec.time_us - draw_integers(0, HOUR_US // 4) - is_late * draw_integers(0, 48 * HOUR_US)
    times = mix_in(times // step_us * step_us, WRONG_CLOCKS_US, random.choice([0, 0, 0.001]))
    note_numbers = draw_integers(0, int(random.choice([50, 10**9])))
    notes = _join_texts(draw_texts(_NOTE_PREFIXES), note_numbers)
    if spec.kind == "accounts":
        notes = _join_texts(pa.scalar(f"é{spec.seed}/"), np.arange(row_count))
        if spec.shared_key is not None:
            is_shared = np.arange(row_count) == random.integers(row_count)
            notes = pc.if_else(is_shared, f"shared é{spec.shared_key}", notes)
            tenant_ids[is_shared] = spec.shared_key
    payloads = [random.bytes(length) for length in random.choice([0, 1, 16, 70], 200)]
    special_floats = [np.nan, np.inf, -np.inf, -0.0, 0.0]
    return {
        "tenant_id": pa.array(tenant_ids),
        "vehicle_id": pa.array(vehicle_ids),
        "trip_id": format_trip_ids(draw_integers(0, TRIP_COUNT)),
        "event_time": pa.array(times, pa.timestamp("us", "UTC")),
        "local_time": pa.array(times + 2 * HOUR_US, pa.timestamp("us")),
        "service_day": pa.array((times // (24 * HOUR_US)).astype(np.int32), pa.date32()),
        "is_moving": pa.array(draw_integers(0, 3) > 0),
        "gear": pa.array(mix_in(draw_integers(-1, 7), [-(2**15), 2**15 - 1], 0.001), pa.int16()),
        "distance_m": pa.array(
            mix_in(draw_integers(0, 2000), [-(2**31), 2**31 - 1], 0.0001), pa.int32()
        ),
        "odometer": pa.array(mix_in(draw_integers(0, 2**40), [-(2**63), 2**63 - 1], 0.0001)),
        # Sums of quarters are exact in any order.
        "speed": pa.array(draw_integers(0, 600) / 4),
        "heading": pa.array(
            mix_in(draw_integers(-720, 720) / 4, special_floats, random.choice([0, 0.01])),
            pa.float32(),
        ),
        "fuel": _create_decimals(draw_integers(-5000, 10**9), None, 9, 3),
        "cost": _create_decimals(draw_integers(-(10**17), 10**18), None, 18, 2),
        "balance": _create_decimals(draw_integers(1, 2**63), draw_integers(-99, 99), 38, 10),
        "status": draw_texts(STATUSES[: random.choice([3, len(STATUSES)])]),
        "note": notes,
        "payload": draw_texts(payloads),
        "attributes": draw_texts([f'{{"k":{index},"s":["é",null]}}' for index in range(30)]),
        "extra": pa.array(draw_integers(0, 100), pa.int32()),
        "spare": pa.array(draw_integers(100, 200), pa.int32()),
    }


def _join_texts(prefixes: Any, numbers: Any) -> pa.Array:
    return pc.binary_join_element_wise(prefixes, pa.array(numbers).cast(pa.string()), "")


def _create_decimals(low_words: Any, high_words: Any, precision: int, scale: int) -> pa.Array:
    words = np.column_stack([low_words, low_words >> 63 if high_words is None else high_words])
    buffers = [None, pa.py_buffer(words.tobytes())]
    return pa.Array.from_buffers(pa.decimal128(precision, scale), len(low_words), buffers)
