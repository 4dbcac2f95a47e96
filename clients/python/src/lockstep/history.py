"""Detects a retry that finds its input consumed."""

import threading
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

_MAX_KEY_COUNT = 10_000


@dataclass(frozen=True)
class Write:
    """An append, upsert or overwrite of one run."""

    table: str
    row_count: int
    is_query_result: bool = False
    query_row_counts: tuple[int, ...] = ()

    def has_lost_rows(self, earlier: "Write") -> bool:
        """A query that had rows in the run of ``earlier``, and now has none, explains no rows."""
        counts = zip(earlier.query_row_counts, self.query_row_counts, strict=False)
        follows_emptied_query = any(old > 0 and new == 0 for old, new in counts)
        return self.row_count == 0 and not self.is_query_result and not follows_emptied_query


class WriteHistory:
    """The writes that had rows, for each key that has not committed. Thread-safe.

    A new reader, list or table around a consumed iterator looks like any other empty input, so only
    a comparison with the earlier runs reveals it.
    """

    def __init__(self) -> None:
        # A write is identified by its table, and its ordinal among the writes to that table.
        self._nonempty_writes: dict[str, dict[tuple[str, int], Write]] = {}
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[type["WriteHistory"], tuple[()]]:
        """A pickled client starts without history, since iterators stay in their process."""
        return WriteHistory, ()

    def record_run(self, key: str, writes: Sequence[Write], *, may_omit_writes: bool) -> set[str]:
        """Returns the tables for which a write had rows in an earlier run, and now has none."""
        write_counts: Counter[str] = Counter()
        current = {}
        for write in writes:
            write_counts[write.table] += 1
            current[write.table, write_counts[write.table]] = write
        with self._lock:
            earlier = self._nonempty_writes.pop(key, {})
            nonempty = {write_id: write for write_id, write in current.items() if write.row_count}
            if not nonempty.keys() <= earlier.keys():
                # Consumed input adds no write, so a new one means a changed job.
                earlier = {write_id: earlier[write_id] for write_id in earlier.keys() & current}
            self._nonempty_writes[key] = earlier | nonempty
            if len(self._nonempty_writes) > _MAX_KEY_COUNT:
                del self._nonempty_writes[next(iter(self._nonempty_writes))]
        return {
            write_id[0]
            for write_id, write in earlier.items()
            if (
                current[write_id].has_lost_rows(write)
                if write_id in current
                else not may_omit_writes
            )
        }

    def remove_key(self, key: str) -> None:
        with self._lock:
            self._nonempty_writes.pop(key, None)
