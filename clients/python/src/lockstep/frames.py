"""Converts pandas DataFrames to Arrow. Import it only for a frame, because pandas is optional."""

import datetime
import decimal
import itertools
import uuid
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

# The first match decides: bool and numpy's timedelta64 are subclasses of integer types.
_CLASSES_BY_KIND: dict[str, tuple[type, ...]] = {
    "text": (str,),
    "bytes": (bytes, bytearray, memoryview),
    "booleans": (bool, np.bool_),
    "durations": (datetime.timedelta, np.timedelta64),
    "numbers": (int, float, decimal.Decimal, np.integer, np.floating),
    "dates": (datetime.date, np.datetime64),
    "times": (datetime.time,),
    "UUIDs": (uuid.UUID,),
    "dicts": (dict,),
    "lists": (list, tuple, np.ndarray),
}


def convert_frame(frame: Any) -> pa.Table:
    """Returns the columns of ``frame``, without its index."""
    arrays = []
    for name, column in frame.items():
        try:
            arrays.append(_convert_column(column))
        except ValueError as error:
            raise ValueError(f"column {name!r} cannot be converted: {error}") from error
    return pa.Table.from_arrays(arrays, names=list(map(str, frame.columns)))


def _convert_column(column: Any) -> pa.Array:
    if isinstance(column.dtype, pd.CategoricalDtype) and column.cat.categories.dtype == object:
        used = column.cat.remove_unused_categories().array
        return _convert_column(used.categories).take(pa.array(used.codes, mask=used.codes < 0))
    if column.dtype != object:
        return pa.array(column, from_pandas=True)
    objects = column.to_numpy()
    if pd.api.types.infer_dtype(objects) == "string":
        return pa.array(objects, pa.string(), from_pandas=True)
    is_null = pd.isna(objects)
    if is_null.all():
        return pa.nulls(len(objects))
    array = _convert_objects(objects[~is_null].tolist())
    return array.take(pa.array(np.cumsum(~is_null) - 1, mask=is_null)) if is_null.any() else array


def _convert_objects(values: list[Any]) -> pa.Array:
    """pyarrow coerces all values to one type that it infers, so it never gets a mixture."""
    classes = set(map(type, values))
    match sorted(set(map(_get_kind, classes))):
        case ["numbers"]:
            return _convert_numbers(values, classes)
        case ["dates"]:
            return _convert_dates(values, classes)
        case ["durations"]:
            raise ValueError("the unit of a duration would be lost; convert it to a number")
        case ["times"] if any(value.tzinfo is not None for value in values):
            raise ValueError("the zone of a time would be lost; convert it to text")
        case ["dicts"]:
            return _convert_dicts(values)
        case ["lists"]:
            offsets = pa.array([0, *itertools.accumulate(map(len, values))], pa.int32())
            elements = [element for value in values for element in value]
            return pa.ListArray.from_arrays(offsets, _convert_elements(elements))
        case [_]:
            return pa.array(values)
        case kinds:
            raise ValueError(f"it mixes {' and '.join(kinds)}; convert its values to one type")


def _convert_dicts(values: list[dict[Any, Any]]) -> pa.Array:
    """A struct has each field in every row, so it would add the keys that a dict lacks."""
    keys = values[0].keys()
    if any(value.keys() != keys for value in values) or not all(isinstance(k, str) for k in keys):
        raise ValueError("its dicts differ in their keys, or a key is no str; convert them to JSON")
    if not keys:
        return pa.array(values, pa.struct([]))
    fields = [_convert_elements([value[key] for value in values]) for key in keys]
    return pa.StructArray.from_arrays(fields, names=list(keys))


def _convert_elements(values: list[Any]) -> pa.Array:
    return _convert_column(pd.Series(values, dtype=object))


def _get_kind(value_class: type) -> str:
    for kind, classes in _CLASSES_BY_KIND.items():
        if issubclass(value_class, classes):
            return kind
    raise ValueError(f"no column type holds a {value_class.__name__}; convert it to text")


def _convert_numbers(values: list[Any], classes: set[type]) -> pa.Array:
    if len(classes) == 1 and not isinstance(values[0], int):
        return pa.array(values)
    if classes != {int}:
        values = [int(value) if isinstance(value, int | np.integer) else value for value in values]
    if any(issubclass(value_class, float | np.floating) for value_class in classes):
        return pa.array(map(_convert_to_float, values), pa.float64())
    are_integers = all(issubclass(value_class, int | np.integer) for value_class in classes)
    if are_integers and min(values) >= -(1 << 63) and max(values) < 1 << 63:
        return pa.array(values, pa.int64())
    return pa.array(map(decimal.Decimal, values))


def _convert_to_float(value: Any) -> float:
    number = float(value)
    if number != value:
        raise ValueError(f"it mixes floats and {value}, which no float equals; use one type")
    return number


def _check_years(values: list[Any]) -> None:
    """pyarrow reads a Timestamp as a datetime, in which pandas replaces such a year with 1972."""
    for value in values:
        if not datetime.MINYEAR <= value.year <= datetime.MAXYEAR:
            raise ValueError(
                f"a Timestamp object has year={value.year}, outside 1 to 9999; "
                "use a datetime64 column, or text"
            )


def _convert_dates(values: list[Any], classes: set[type]) -> pa.Array:
    """Values that share no Arrow type become ISO 8601 text, which the node converts singly."""
    if classes == {datetime.date}:
        return pa.array(values, pa.date32())
    if (
        classes <= {datetime.datetime, pd.Timestamp}
        and all(value.tzinfo == values[0].tzinfo for value in values)
        and not (pd.Timestamp in classes and any(getattr(v, "nanosecond", 0) for v in values))
    ):
        if pd.Timestamp in classes:
            _check_years(values)
        return pa.array(values)
    return pa.array(
        str(value) if isinstance(value, np.datetime64) else value.isoformat() for value in values
    )
