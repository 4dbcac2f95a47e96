"""Remembers the failed calls of a client, whose input may be consumed."""

import threading
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from typing import TypeAlias

from lockstep.operations import EncodedCommit

_MAX_KEY_COUNT = 10_000
_MAX_KEPT_COMMIT_COUNT = 16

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


class UnknownCommits:
    """The keys whose outcome is unknown, and the requests of the latest ones. Thread-safe."""

    def __init__(self) -> None:
        self._commits: dict[str, EncodedCommit | None] = {}
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[type["UnknownCommits"], tuple[()]]:
        return UnknownCommits, ()

    def __contains__(self, key: str) -> bool:
        with self._lock:
            return key in self._commits

    def add_commit(self, key: str, commit: EncodedCommit) -> None:
        # The chunks refer to the caller's buffers, which can change.
        copy = replace(commit, body_chunks=[b"".join(commit.body_chunks)])
        with self._lock:
            self._commits[key] = copy
            keys = list(self._commits)
            if len(keys) > _MAX_KEPT_COMMIT_COUNT:
                self._commits[keys[-_MAX_KEPT_COMMIT_COUNT - 1]] = None
            if len(keys) > _MAX_KEY_COUNT:
                del self._commits[keys[0]]

    def find_commit(self, key: str) -> EncodedCommit | None:
        with self._lock:
            return self._commits.get(key)

    def remove_key(self, key: str) -> None:
        with self._lock:
            self._commits.pop(key, None)
