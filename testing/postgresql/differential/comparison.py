"""Decides whether Lockstep's response to a statement is PostgreSQL's."""

import csv
import json
import re
from decimal import Decimal
from enum import Enum

from differential.session import Failure, Result, Row, get_type_name

INTEGER_TYPES = {"int2", "int4", "int8"}
NUMBER_TYPES = INTEGER_TYPES | {"numeric", "float4", "float8"}
DOUBLE_TOLERANCE = Decimal("1e-14")
NUMERIC_TOLERANCE = Decimal(2) ** -52

# The operations for which PostgreSQL itself rounds a numeric result.
INEXACT_OPERATION = re.compile(r"(?<!\*)/(?!\*)|\^|\b(avg|sqrt|ln|log|exp|pow|stddev|var)\w*\(")

# PostgreSQL understood the statement, and found an error in its data.
DATA_ERROR_CLASSES = ("21", "22", "23")


class Verdict(Enum):
    SAME = "same result"
    SAME_ERROR = "same SQLSTATE"
    OTHER_ERROR = "other SQLSTATE"
    REFUSED = "refused"
    EXTENSION = "valid only in Lockstep"
    DIFFERENT_VALUE = "different value"
    DIFFERENT_NAME = "different column name"
    DIFFERENT_SCALE = "different described scale"
    MISSING_ERROR = "missing error"
    INTERNAL_ERROR = "internal error"


def compare_responses(sql: str, expected: Result | Failure, actual: Result | Failure) -> Verdict:
    if isinstance(actual, Failure):
        if actual.sql_state.startswith(("XX", "08006")):
            return Verdict.INTERNAL_ERROR
        if isinstance(expected, Result):
            return Verdict.REFUSED
        return Verdict.SAME_ERROR if expected.sql_state == actual.sql_state else Verdict.OTHER_ERROR
    if isinstance(expected, Failure):
        is_data_error = expected.sql_state.startswith(DATA_ERROR_CLASSES)
        return Verdict.MISSING_ERROR if is_data_error else Verdict.EXTENSION
    if not has_same_rows(sql, expected, actual):
        return Verdict.DIFFERENT_VALUE
    if re.search(r"\$\d", sql) and not has_same_scales(expected, actual):
        return Verdict.DIFFERENT_SCALE
    return Verdict.SAME if expected.column_names == actual.column_names else Verdict.DIFFERENT_NAME


def has_same_scales(expected: Result, actual: Result) -> bool:
    """pgjdbc rounds each later result of a reused statement to a scale that has been described."""
    pairs = zip(expected.type_modifiers, actual.type_modifiers, strict=True)
    return all(
        actual_modifier in (-1, expected_modifier) for expected_modifier, actual_modifier in pairs
    )


def has_same_rows(sql: str, expected: Result, actual: Result) -> bool:
    shapes = {(r.row_count, len(r.rows), len(r.type_oids)) for r in (expected, actual)}
    return len(shapes) == 1 and all(
        is_same_value(
            expected_row[index],
            actual_row[index],
            get_type_name(expected.type_oids[index]),
            get_type_name(actual.type_oids[index]),
            sql,
        )
        for expected_row, actual_row in zip(
            order_rows(sql, expected), order_rows(sql, actual), strict=True
        )
        for index in range(len(expected_row))
    )


def order_rows(sql: str, result: Result) -> list[Row]:
    """Sorts the rows, unless the outermost query has ORDER BY."""
    replacement_count = 1
    while replacement_count:
        sql, replacement_count = re.subn(r"\([^()]*\)", "", sql)
    return list(result.rows) if "ORDER BY" in sql else sorted(result.rows, key=create_sort_key)


def create_sort_key(row: Row) -> list[str]:
    return [
        f"{float(value) + 0.0:.9e}"
        if re.fullmatch(rb"-?\d+\.?\d*", value)
        else repr(parse_json(value))
        for value in (b"\0" if field is None else field for field in row)
    ]


def is_same_value(
    expected: bytes | None,
    actual: bytes | None,
    expected_type: str,
    actual_type: str,
    sql: str,
) -> bool:
    """Ignores the trailing zeros of a number, and the whitespace and key order of JSON."""
    if expected is None or actual is None:
        return expected == actual
    types = {expected_type.removesuffix("[]"), actual_type.removesuffix("[]")}
    if types <= NUMBER_TYPES and expected.startswith(b"{") == actual.startswith(b"{"):
        left, right = (value.decode().strip("{}").split(",") for value in (expected, actual))
        return len(left) == len(right) and all(
            is_same_number(*pair, expected_type, sql) for pair in zip(left, right, strict=True)
        )
    if {expected_type, actual_type} <= {"json", "jsonb"}:
        is_rounded = bool(INEXACT_OPERATION.search(sql))
        return parse_json(expected, is_rounded) == parse_json(actual, is_rounded)
    if types <= {"json", "jsonb"}:
        return parse_json_array(expected) == parse_json_array(actual)
    # A client converts these types, so the same text in another type is another value.
    is_converted = bool(types & {*NUMBER_TYPES, "bool", "date", "timestamp", "timestamptz"})
    return expected == actual and (len(types) == 1 or not is_converted)


def is_same_number(expected_text: str, actual_text: str, type_name: str, sql: str) -> bool:
    if {expected_text, actual_text} & {"", "NULL", "NaN", "Infinity", "-Infinity"}:
        return expected_text == actual_text
    expected, actual = Decimal(expected_text), Decimal(actual_text)
    tolerance = DOUBLE_TOLERANCE if "float8" in type_name else Decimal(0)
    if "numeric" in type_name and INEXACT_OPERATION.search(sql):
        tolerance = NUMERIC_TOLERANCE
    return abs(expected - actual) <= abs(expected) * tolerance


def parse_json_array(text: bytes) -> list[object]:
    elements = next(csv.reader([text.decode()[1:-1]], escapechar="\\"))
    return [parse_json(element.encode()) for element in elements]


def parse_json(text: bytes, has_double_precision: bool = False) -> object:
    def parse_number(digits: str) -> tuple[Decimal | float]:
        # In a tuple, because True == 1.
        return (float(digits) if has_double_precision else Decimal(digits),)

    try:
        return json.loads(text, parse_float=parse_number, parse_int=parse_number)
    except ValueError:
        return text
