"""Gives a result one form, whichever interface or engine has returned it."""

import base64
import datetime
import decimal
import hashlib
import math
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import pyarrow as pa
from history_events import Result

RECORDED_ROW_COUNT = 40
# Equal zeros are interchangeable in an aggregate, but a stored one must keep its sign.
_SIGNED_ZERO_COLUMN = "heading"
_JSON_PARSERS: dict[str, Callable[[Any], object]] = {
    "BLOB": base64.b64decode,
    "DATE": datetime.date.fromisoformat,
    "DECIMAL": decimal.Decimal,
    "DOUBLE": float,
    "FLOAT": float,
    "TIMESTAMP": datetime.datetime.fromisoformat,
}


def summarize_rows(
    sql: str, names: Sequence[str], rows: Iterable[Sequence[object]], executor: str | None = None
) -> Result:
    """Keeps the order of ``rows`` only if the statement has a ``LIMIT``."""
    lines = ["|".join(map(_format_value, names, row)) for row in rows]
    if " LIMIT " not in sql:
        lines.sort()
    digest = hashlib.sha256("\0".join(lines).encode()).hexdigest()[:16]
    return Result(sql, list(names), len(lines), digest, lines[:RECORDED_ROW_COUNT], executor)


def summarize_arrow(sql: str, table: pa.Table) -> Result:
    columns = [column.to_pylist() for column in table.columns]
    return summarize_rows(sql, table.column_names, zip(*columns, strict=True))


def summarize_json(sql: str, result: dict[str, Any]) -> Result:
    parsers = [_find_parser(column["type"]) for column in result["columns"]]
    rows = (
        [None if value is None else parse(value) for parse, value in zip(parsers, row, strict=True)]
        for row in result["rows"]
    )
    names = [column["name"] for column in result["columns"]]
    return summarize_rows(sql, names, rows, result["stats"]["executor"])


def _find_parser(type_name: str) -> Callable[[Any], object]:
    parsers = (parse for prefix, parse in _JSON_PARSERS.items() if type_name.startswith(prefix))
    return next(parsers, lambda value: value)


def _format_value(column_name: str, value: object) -> str:
    match value:
        case None:
            return "\\N"
        case bytes():
            return value.hex()
        case datetime.datetime() if value.tzinfo:
            return value.astimezone(datetime.UTC).isoformat()
        case float() if value == 0 and column_name == _SIGNED_ZERO_COLUMN:
            return repr(value)
        case float() | decimal.Decimal() if math.isfinite(value):
            whole_digits, _, fraction = f"{decimal.Decimal(value or 0):f}".partition(".")
            return f"{whole_digits}.{fraction.rstrip('0')}".removesuffix(".")
    return str(value)
