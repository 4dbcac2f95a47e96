"""Commits Arrow and pandas data to Lockstep, and queries it into Arrow."""

from lockstep.client import Client, CommitResult, Outcome, QueryResult, Snapshot
from lockstep.errors import ConflictError, LockstepError, OutcomeUnknownError
from lockstep.operations import Advance, Append, Delete, Operation, Overwrite, Read, Sql, Upsert

__all__ = [
    "Advance",
    "Append",
    "Client",
    "CommitResult",
    "ConflictError",
    "Delete",
    "LockstepError",
    "Operation",
    "Outcome",
    "OutcomeUnknownError",
    "Overwrite",
    "QueryResult",
    "Read",
    "Snapshot",
    "Sql",
    "Upsert",
]
