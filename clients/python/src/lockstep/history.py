"""Detects a retry that finds its input consumed."""

import threading
from collections import Counter
from collections.abc import Sequence
from typing import TypeAlias

import pyarrow as pa

from lockstep.operations import Advance, Delete, EncodedWrite, Sql

_MAX_KEY_COUNT = 10_000

WriteId: TypeAlias = tuple[str, int]
"""A description, and the ordinal among a run's writes with that description."""


def identify_writes(writes: Sequence[EncodedWrite]) -> dict[WriteId, EncodedWrite]:
    write_counts: Counter[str] = Counter()
    writes_by_id = {}
    for write in writes:
        match write.operation:
            case Sql():
                description = "a SQL statement"
            case Advance(_, stream):
                description = f"an advance of {stream}"
            case Delete(table):
                description = f"a delete from {table}"
            case operation:
                description = f"a write to {operation.table}"
        write_counts[description] += 1
        writes_by_id[description, write_counts[description]] = write
    return writes_by_id


class EarlierRun:
    """A copy of the writes of a run that did not commit."""

    def __init__(self, version: int, has_read: bool, writes: dict[WriteId, EncodedWrite]) -> None:
        self.version = version
        self.has_read = has_read
        self._contents = {
            write_id: (_get_text(write), b"".join(write.chunks))
            for write_id, write in writes.items()
            if write.row_count != 0
        }

    def list_changed_writes(self, writes: dict[WriteId, EncodedWrite]) -> list[WriteId]:
        """Returns the writes that are not empty in either run, and differ."""
        return [
            write_id
            for write_id, write in writes.items()
            if write_id in self._contents
            and write.row_count != 0
            and not self.has_content(write_id, write)
        ]

    def has_content(self, write_id: WriteId, write: EncodedWrite) -> bool:
        text, earlier = self._contents[write_id]
        current = b"".join(write.chunks)
        # Equal rows can differ in their batches, and a table with a NaN equals no table.
        return text == _get_text(write) and (
            current == earlier or _read_table(current).equals(_read_table(earlier))
        )


def _get_text(write: EncodedWrite) -> tuple[object, ...]:
    """Returns the operation without its rows."""
    fields = vars(write.operation)
    return type(write.operation), *(fields[name] for name in fields if name != "data")


def _read_table(stream: bytes) -> pa.Table:
    return pa.ipc.open_stream(stream).read_all()


class WriteHistory:
    """The writes that were not empty, for each key that has not committed. Thread-safe.

    A new reader, list or table around a consumed iterator looks like any other empty input, so only
    a comparison with the earlier runs reveals it.
    """

    def __init__(self) -> None:
        self._nonempty_writes: dict[str, set[WriteId]] = {}
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[type["WriteHistory"], tuple[()]]:
        """A pickled client starts without history, since iterators stay in their process."""
        return WriteHistory, ()

    def record_run(self, key: str, writes: dict[WriteId, EncodedWrite]) -> set[WriteId]:
        """Returns the writes of earlier runs that this run omits or leaves without rows."""
        nonempty = {write_id for write_id, write in writes.items() if write.row_count != 0}
        with self._lock:
            earlier = self._nonempty_writes.pop(key, set())
            self._nonempty_writes[key] = earlier | nonempty
            if len(self._nonempty_writes) > _MAX_KEY_COUNT:
                del self._nonempty_writes[next(iter(self._nonempty_writes))]
        return earlier - nonempty

    def remove_key(self, key: str) -> None:
        with self._lock:
            self._nonempty_writes.pop(key, None)
