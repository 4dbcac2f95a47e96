"""The operations of a commit, and their encoding as a multipart request body."""

import json
import secrets
import threading
import weakref
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass, field
from typing import Any, Protocol, TypeAlias

import pyarrow as pa

ARROW_STREAM = "application/vnd.apache.arrow.stream"

_MIN_SEPARATE_CHUNK_BYTES = 32 << 10
_UNNAMED_INDEX = "__index_level_0__"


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
class Advance:
    """Moves a stream's position from ``expected``, which is None for a new one, or conflicts."""

    dataset: str
    stream: str
    expected: int | None
    next: int


@dataclass(frozen=True)
class Read:
    """Declares rows that the commit depends on, so that a change to them is a conflict."""

    table: str
    where: str = "true"


Operation: TypeAlias = Append | Upsert | Overwrite | Delete | Sql | Advance


class _Body:
    """A sink that keeps large buffers as separate chunks, and joins small ones."""

    closed = False

    def __init__(self, *, copies_buffers: bool) -> None:
        self.chunks: list[Any] = []
        self.copies_buffers = copies_buffers
        self._tail = bytearray()

    def write(self, data: Any) -> None:
        if len(data) >= _MIN_SEPARATE_CHUNK_BYTES:
            self.chunks.append(bytes(memoryview(data)) if self.copies_buffers else data)
        elif self.chunks and self.chunks[-1] is self._tail:
            self._tail.extend(memoryview(data))
        else:
            self._tail = bytearray(data)
            self.chunks.append(self._tail)


@dataclass(frozen=True)
class EncodedCommit:
    content_type: str
    body_chunks: list[Any]
    row_counts: list[tuple[str, int]]
    """The table and the row count of each operation with data."""


def encode_commit(
    fields: Mapping[str, Any], operations: Sequence[Operation], reads: Sequence[Any] = ()
) -> EncodedCommit:
    """Encodes a commit with the top-level ``fields``, and the dataclasses ``reads``."""
    descriptions = []
    data_parts = []
    row_counts = []
    for index, operation in enumerate(list(operations)):
        description = _describe_operation(operation)
        if isinstance(operation, Append | Upsert | Overwrite):
            description["part"] = f"operation-{index}"
            chunks, row_count = _encode_data(operation)
            data_parts.append((description["part"], chunks))
            row_counts.append((operation.table, row_count))
        descriptions.append(description)
    # Last, because a generator of operations or of batches can query, and so add to reads.
    read_fields = {"reads": [asdict(read) for read in reads]} if reads else {}
    commit = json.dumps({**fields, **read_fields, "operations": descriptions}).encode()

    boundary = secrets.token_hex(16)
    body = _Body(copies_buffers=False)

    def start_part(name: str, content_type: str) -> None:
        body.write(
            f'--{boundary}\r\nContent-Disposition: form-data; name="{name}"\r\n'
            f"Content-Type: {content_type}\r\n\r\n".encode()
        )

    start_part("commit", "application/json")
    body.write(commit + b"\r\n")
    for name, chunks in data_parts:
        start_part(name, ARROW_STREAM)
        for chunk in chunks:
            body.write(chunk)
        body.write(b"\r\n")
    body.write(f"--{boundary}--\r\n".encode())
    return EncodedCommit(f"multipart/form-data; boundary={boundary}", body.chunks, row_counts)


def _describe_operation(operation: Operation) -> dict[str, Any]:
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
        case Advance():
            return {"op": "advance", **vars(operation)}
    raise TypeError(
        f"expected Append, Upsert, Overwrite, Delete, Sql or Advance, got {operation!r}"
    )


def _encode_data(operation: Append | Upsert | Overwrite) -> tuple[list[Any], int]:
    data: Any = operation.data
    if hasattr(data, "iloc"):
        from lockstep.frames import convert_frame

        # A named pandas index level holds data, often the key.
        named_levels = [name for name in data.index.names if name is not None]
        frame = data.reset_index(level=named_levels) if named_levels else data
        data = convert_frame(frame)
        # pyarrow drops the row count of such a frame, so the node could not refuse it.
        if data.num_columns == 0 and len(frame) > 0:
            raise ValueError(
                f"the DataFrame for table={operation.table!r} has {len(frame)} rows but no "
                "columns; include at least one column, or name the index"
            )
        # An unnamed index may hold data too, so the node refuses it if a column is omitted. Only
        # its presence counts, and NULLs leave the fingerprint as it is.
        is_range = hasattr(frame.index, "step")
        if not is_range and _UNNAMED_INDEX not in data.schema.names:
            data = data.append_column(_UNNAMED_INDEX, pa.nulls(data.num_rows, pa.bool_()))
    if isinstance(data, pa.Table | pa.RecordBatch):
        return _encode_batches(data, copies_buffers=False)
    return _encode_stream(operation)


@dataclass
class _StreamExport:
    """The last export of a source that may be readable only once."""

    row_count: int | None = 0
    """None if the export failed after it had started."""
    chunks: list[Any] | None = None
    """The encoded rows, if the source is a reader."""
    lock: threading.RLock = field(default_factory=threading.RLock)
    """Keeps other threads from taking an export in progress for a failed one."""


# By the id of the source, which need not be hashable. An entry is removed with its source.
_stream_exports: dict[int, _StreamExport] = {}


def _encode_stream(operation: Append | Upsert | Overwrite) -> tuple[list[Any], int]:
    """A consumed source exports a valid stream without rows, which a retry must not commit."""
    data = operation.data
    new_export = _StreamExport()
    export = _stream_exports.setdefault(id(data), new_export)
    if export is new_export:
        owner = data if type(data).__weakrefoffset__ else operation
        weakref.finalize(owner, _stream_exports.pop, id(data), None)
    with export.lock:
        if export.chunks is not None and export.row_count is not None:
            return export.chunks, export.row_count
        previous_row_count, export.row_count = export.row_count, None
        if previous_row_count is not None:
            # The producer of a stream may refill one buffer for each batch.
            chunks, row_count = _encode_batches(data, copies_buffers=True)
            if row_count > 0 or previous_row_count == 0:
                export.row_count = row_count
                export.chunks = chunks if isinstance(data, pa.RecordBatchReader) else None
                return chunks, row_count
    raise ValueError(
        f"an earlier commit has consumed rows of the {type(data).__name__} for "
        f"table={operation.table!r}; create it again, or pass a pyarrow.Table"
    )


def _encode_batches(data: ArrowStreamExportable, *, copies_buffers: bool) -> tuple[list[Any], int]:
    """Returns the chunks of an Arrow stream, and its row count."""
    body = _Body(copies_buffers=copies_buffers)
    row_count = 0
    reader = pa.RecordBatchReader.from_stream(data)
    with pa.ipc.new_stream(pa.PythonFile(body, mode="w"), reader.schema) as writer:
        for batch in reader:
            writer.write_batch(batch)
            row_count += batch.num_rows
    return body.chunks, row_count
