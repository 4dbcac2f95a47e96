"""The operations of a commit, and their encoding as a multipart request body."""

import datetime
import json
import secrets
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Protocol, TypeAlias

import pyarrow as pa

ARROW_STREAM = "application/vnd.apache.arrow.stream"

_MIN_SEPARATE_CHUNK_BYTES = 32 << 10


class ArrowStreamExportable(Protocol):
    """A pyarrow table, batch or reader, a pandas or Polars DataFrame, or similar."""

    def __arrow_c_stream__(self, requested_schema: object = None) -> object: ...


@dataclass(frozen=True)
class Append:
    """Adds ``data`` to a table without a primary key."""

    table: str
    data: ArrowStreamExportable


@dataclass(frozen=True)
class Upsert:
    """Inserts or replaces whole rows by primary key. The last row for a key wins."""

    table: str
    data: ArrowStreamExportable


@dataclass(frozen=True)
class Overwrite:
    """Deletes the rows that match ``where``, then inserts ``data``."""

    table: str
    where: str
    data: ArrowStreamExportable


@dataclass(frozen=True)
class Delete:
    """Deletes the rows that match ``where``."""

    table: str
    where: str


@dataclass(frozen=True)
class Sql:
    """Runs one DDL or DML statement."""

    sql: str


@dataclass(frozen=True)
class Read:
    """Declares rows that the commit depends on, so that a change to them is a conflict."""

    table: str
    where: str = "true"


Operation: TypeAlias = Append | Upsert | Overwrite | Delete | Sql


class _Body:
    """A sink that keeps large buffers as separate chunks, and joins small ones."""

    closed = False

    def __init__(self) -> None:
        self.chunks: list[Any] = []
        self.copies_buffers = True

    def write(self, data: Any) -> None:
        if len(data) >= _MIN_SEPARATE_CHUNK_BYTES:
            self.chunks.append(bytes(memoryview(data)) if self.copies_buffers else data)
        elif self.chunks and isinstance(self.chunks[-1], bytearray):
            self.chunks[-1].extend(memoryview(data))
        else:
            self.chunks.append(bytearray(data))


def encode_commit(
    fields: Mapping[str, Any], operations: Sequence[Operation]
) -> tuple[str, list[Any]]:
    """Returns the content type and body chunks of a commit with the top-level ``fields``."""
    descriptions = []
    data_parts = []
    for index, operation in enumerate(operations):
        description = _describe_operation(operation)
        if isinstance(operation, Append | Upsert | Overwrite):
            description["part"] = f"operation-{index}"
            data_parts.append((description["part"], operation.data))
        descriptions.append(description)
    commit = json.dumps({**fields, "operations": descriptions}).encode()

    boundary = secrets.token_hex(16)
    body = _Body()

    def start_part(name: str, content_type: str) -> None:
        body.write(
            f'--{boundary}\r\nContent-Disposition: form-data; name="{name}"\r\n'
            f"Content-Type: {content_type}\r\n\r\n".encode()
        )

    start_part("commit", "application/json")
    body.write(commit + b"\r\n")
    for name, data in data_parts:
        start_part(name, ARROW_STREAM)
        _write_data(data, body)
        body.write(b"\r\n")
    body.write(f"--{boundary}--\r\n".encode())
    return f"multipart/form-data; boundary={boundary}", body.chunks


def _describe_operation(operation: Operation) -> dict[str, str]:
    match operation:
        case Append(table):
            return {"op": "append", "table": table}
        case Upsert(table):
            return {"op": "upsert", "table": table}
        case Overwrite(table, where):
            return {"op": "overwrite", "table": table, "where": where}
        case Delete(table, where):
            return {"op": "delete", "table": table, "where": where}
        case Sql(sql):
            return {"op": "sql", "sql": sql}
    raise TypeError(f"expected Append, Upsert, Overwrite, Delete or Sql, got {operation!r}")


def _check_date_columns(frame: Any, schema: pa.Schema) -> None:
    """pyarrow truncates the datetimes in an object column that starts with a date."""
    for index, field in enumerate(schema):
        if pa.types.is_date(field.type):
            for value in frame.iloc[:, index].dropna():
                if isinstance(value, datetime.datetime) and value.time() != datetime.time.min:
                    raise ValueError(
                        f"column {field.name!r} mixes dates with {value}; "
                        "convert it with pandas.to_datetime"
                    )


def _write_data(data: Any, body: _Body) -> None:
    if hasattr(data, "iloc"):
        # A named pandas index level holds data, often the key. An unnamed one holds row numbers.
        named_levels = [name for name in data.index.names if name is not None]
        frame = data.reset_index(level=named_levels) if named_levels else data
        data = pa.Table.from_pandas(frame, preserve_index=False)
        _check_date_columns(frame, data.schema)
    # The producer of a stream may refill one buffer for each batch.
    body.copies_buffers = not isinstance(data, pa.Table | pa.RecordBatch)
    reader = pa.RecordBatchReader.from_stream(data)
    with pa.ipc.new_stream(pa.PythonFile(body, mode="w"), reader.schema) as writer:
        for batch in reader:
            writer.write_batch(batch)
