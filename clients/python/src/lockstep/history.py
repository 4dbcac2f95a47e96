"""Remembers the failed calls of a client, whose input may be consumed."""

import threading
from collections import Counter
from collections.abc import Sequence
from typing import TypeAlias

_MAX_KEY_COUNT = 10_000

WriteId: TypeAlias = tuple[str, int]
"""A table, and the ordinal among a commit's writes to it."""


class CallHistory:
    """The keys of calls without a known commit, with their writes that had rows. Thread-safe."""

    def __init__(self) -> None:
        self._nonempty_writes: dict[str, set[WriteId]] = {}
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[type["CallHistory"], tuple[()]]:
        """A pickled client starts without history, since iterators stay in their process."""
        return CallHistory, ()

    def __contains__(self, key: str) -> bool:
        with self._lock:
            return key in self._nonempty_writes

    def record_call(self, key: str, row_counts: Sequence[tuple[str, int]] = ()) -> set[WriteId]:
        """Returns the writes that have no rows, but had some in an earlier call.

        ``row_counts`` has the table and the row count of each write, in order.
        """
        write_counts: Counter[str] = Counter()
        empty: set[WriteId] = set()
        nonempty: set[WriteId] = set()
        for table, row_count in row_counts:
            write_counts[table] += 1
            (nonempty if row_count else empty).add((table, write_counts[table]))
        with self._lock:
            earlier = self._nonempty_writes.pop(key, set())
            self._nonempty_writes[key] = earlier | nonempty
            if len(self._nonempty_writes) > _MAX_KEY_COUNT:
                del self._nonempty_writes[next(iter(self._nonempty_writes))]
        return earlier & empty

    def remove_key(self, key: str) -> None:
        with self._lock:
            self._nonempty_writes.pop(key, None)
