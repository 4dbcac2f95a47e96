"""The client: commits, queries and snapshots."""

import base64
import datetime
import decimal
import json
import os
import re
import ssl
import time
import uuid
from collections.abc import Callable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, Self
from urllib.parse import quote

import pyarrow as pa

from lockstep.errors import ConflictError, LockstepError, OutcomeUnknownError
from lockstep.history import CallHistory, UnknownCommits
from lockstep.nodes import guess_dataset
from lockstep.operations import EncodedCommit, Operation, Read, encode_commit
from lockstep.results import RESULT_HEADERS, read_table
from lockstep.transport import Attempts, RetriesExhaustedError, Transport, compute_backoff

# Well within the 24 hours for which a refusal is kept after it was last read.
_REFUSAL_RECHECK_AGE_S = 12 * 3600

# These errors report the recorded outcome of the key, which covers all attempts.
_OUTCOME_CODES = frozenset({"CONFLICT", "IDEMPOTENCY_KEY_REUSED"})

_RERUN_ADVICE = (
    "the function was not run again, because it may have consumed its input; "
    "if each run sees all of the input, pass repeatable=True"
)


@dataclass(frozen=True)
class CommitResult:
    version: int
    replayed: bool
    """Whether an earlier request with the same key made the commit."""
    skipped_row_count: int = 0
    """The rows that a table's MAX FUTURE has excluded; 0 in a replay."""
    unreached_archives: tuple[str, ...] = ()
    """The materialized views whose expired rows a delete has left; empty in a replay."""
    kept_row_count: int = 0
    """The new rows that PUBLISH BRANCH has left unchanged; 0 in a replay."""


@dataclass(frozen=True)
class Outcome:
    state: Literal["committed", "refused", "pending", "absent"]
    version: int | None = None


@dataclass(frozen=True)
class QueryResult:
    version: int
    table: pa.Table
    staleness_ms: int | None = None
    """The age of the last confirmation, if the cluster could not confirm the latest version."""


@dataclass
class _QueryRead:
    sql: str
    parameters: list[object]
    failed: bool = True


@dataclass(frozen=True)
class _ReadOwner:
    """The process whose transaction commits the reads of a snapshot."""

    process_id: int | None

    def __reduce__(self) -> tuple[Any, ...]:
        # A pickled or deeply copied snapshot has its own reads, which no transaction commits.
        return _ReadOwner, (None,)


@dataclass
class Snapshot:
    """One version, for several queries that must agree."""

    client: "Client"
    version: int
    reads: list[Read | _QueryRead] = field(default_factory=list)
    branch: str | None = None
    _owner: _ReadOwner | None = field(default=None, init=False, repr=False)

    def query(self, sql: str, parameters: Sequence[object] = ()) -> pa.Table:
        """In ``run_transaction``, a concurrent change to what it reads is a conflict."""
        self._check_owner()
        read = _QueryRead(sql, _encode_parameters(parameters))
        try:
            result = self.client.query(sql, parameters, version=self.version, branch=self.branch)
            read.failed = False
            return result.table
        finally:
            if read not in self.reads:
                self.reads.append(read)

    def list_positions(self, dataset: str) -> dict[str, int]:
        """Returns the position of each stream at this version."""
        return self.client.list_positions(dataset, version=self.version)

    def declare_read(self, table: str, where: str = "true") -> None:
        """In ``run_transaction``, makes a concurrent change to the matching rows a conflict."""
        self._check_owner()
        self.reads.append(Read(table, where))

    def _check_owner(self) -> None:
        if self._owner not in (None, _ReadOwner(os.getpid())):
            raise RuntimeError(
                "a transaction cannot record the reads of a copied snapshot or a forked process; "
                f"call client.query(sql, version={self.version}), and declare_read on the original"
            )


class Client:
    """A connection to a cluster. Requests fail over between ``urls``. Thread-safe."""

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        request_timeout_s: float = 60,
        retry_timeout_s: float = 120,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        url_list = [urls] if isinstance(urls, str) else urls
        self._transport = Transport(
            url_list, token, request_timeout_s, retry_timeout_s, ssl_context
        )
        self._commit_history = CallHistory()
        self._transaction_history = CallHistory()
        self._unknown_commits = UnknownCommits()

    @classmethod
    def from_cluster_directory(cls, directory: str | Path) -> Self:
        """Connects to the local cluster of ``lockstep cluster up --dir directory``."""
        cluster = json.loads((Path(directory) / "cluster.json").read_bytes())
        urls = [process["url"] for process in cluster["processes"] if process["role"] == "node"]
        return cls(urls, cluster["token"])

    def commit(
        self,
        key: str,
        operations: Sequence[Operation],
        *,
        base_version: int | Literal["latest"] | None = None,
        reads: Sequence[Read] = (),
        message: str | None = None,
        branch: str | None = None,
    ) -> CommitResult:
        """Applies ``operations`` atomically, at most once for the idempotency ``key``.

        ``base_version`` is the version that the data was derived from, or ``"latest"`` if nothing
        was read. It is optional if every operation is an ``Append`` or ``Sql``. With ``branch``,
        the changes are visible only there until it is published.

        Raises:
            ConflictError: a commit after ``base_version`` changed the same rows.
            OutcomeUnknownError: it may have committed. Call again with the same key and operations.
            ValueError: a write has no rows, but had some when a call with this key failed.
        """
        fields = {"base_version": base_version, "message": message, "branch": branch}
        commit = _encode_request(key, operations, reads, fields)
        if emptied := self._commit_history.record_call(key, commit.row_counts):
            raise ValueError(
                f"a write to {min(emptied)[0]} has no rows, so an earlier call with key={key!r} "
                "may have consumed its input; open the input again, or if the difference is "
                "intended, omit the write, or use Delete"
            )
        result = self._send_commit(key, commit)
        self._commit_history.remove_key(key)
        return result

    def _send_commit(self, key: str, commit: EncodedCommit) -> CommitResult:
        headers = {"Idempotency-Key": key, "Content-Type": commit.content_type}
        attempts = Attempts()
        try:
            result = self._transport.send_request(
                "POST", "/v1/commits", commit.body_chunks, headers, attempts=attempts
            ).body
        except (LockstepError, ssl.SSLCertVerificationError) as error:
            is_outcome = isinstance(error, LockstepError) and error.code in _OUTCOME_CODES
            may_have_committed = attempts.unresolved_count > 0 and not is_outcome
            if may_have_committed or isinstance(error, RetriesExhaustedError):
                raise OutcomeUnknownError(
                    "OUTCOME_UNKNOWN", f"commit again with key={key!r}: {error}"
                ) from error
            raise
        return CommitResult(
            result["version"],
            result["replayed"],
            result.get("skipped_row_count", 0),
            tuple(result.get("unreached_archives", ())),
            result.get("kept_row_count", 0),
        )

    def list_positions(self, dataset: str, *, version: int | None = None) -> dict[str, int]:
        """Returns the position of each stream, by default at the latest version."""
        path = "/v1/positions?dataset=" + quote(dataset, safe="")
        if version is not None:
            path += f"&version={version}"
        positions = self._transport.send_request("GET", path).body["positions"]
        return {item["stream"]: item["position"] for item in positions}

    def find_outcome(self, key: str) -> Outcome:
        path = "/v1/commits/" + quote(key, safe="")
        outcome = self._transport.send_request("GET", path).body
        return Outcome(outcome["state"], outcome.get("version"))

    def run_transaction(
        self,
        key: str,
        build_operations: Callable[[Snapshot], Sequence[Operation]],
        *,
        repeatable: bool = False,
        max_runs: int = 20,
        branch: str | None = None,
    ) -> CommitResult:
        """Commits the result of ``build_operations`` at most once for ``key``.

        The function runs once, unless it is ``repeatable``: then it runs again after a conflict, up
        to ``max_runs`` times. The caller declares with it that the function takes nothing from an
        iterator, queue or stream that it has not opened itself. The client cannot check that.

        Run N uses the key ``key#N``, and starts only once the key of run N-1 is refused, which is
        final. So at most one run commits, even if the job restarts and calls this again.

        If the key has committed, ``build_operations`` reads the preceding version, and its result
        is compared with the committed operations instead of being applied. After an unknown
        outcome, the commit of a function that is not ``repeatable`` is first sent again.

        Raises:
            ConflictError: the last run has met a conflict.
            LockstepError: with ``IDEMPOTENCY_KEY_REUSED`` if the key committed other operations.
            ValueError: the function is not ``repeatable``, the key has not committed, and an
                earlier call on this client has run its function.
        """
        run_index = 0
        conflict_count = 0
        start_time = time.monotonic()
        while True:
            run_key = f"{key}#{run_index}"
            outcome = self.find_outcome(run_key)
            if outcome.state in ("committed", "refused"):
                self._unknown_commits.remove_key(run_key)
            if outcome.state == "refused":
                run_index += 1
                continue
            is_replay = outcome.state == "committed"
            if not (repeatable or is_replay):
                if run_key in self._unknown_commits:
                    self._resend_commit(run_key)
                    continue
                if key in self._transaction_history:
                    raise ValueError(
                        f"key={key!r} has not committed, and an earlier call has run its function; "
                        + _RERUN_ADVICE
                    )
            snapshot = self._open_snapshot_before(outcome.version)
            snapshot.branch = branch
            snapshot._owner = _ReadOwner(os.getpid())
            try:
                operations = build_operations(snapshot)
                fields = {
                    "base_version": snapshot.version,
                    "compare": "operations",
                    "branch": branch,
                }
                commit = _encode_request(run_key, operations, snapshot.reads, fields)
                is_late = time.monotonic() - start_time > _REFUSAL_RECHECK_AGE_S
                if is_late and not is_replay and not self._are_runs_refused(key, run_index):
                    # A repeat of the job would stop at the expired key, and miss this run's commit.
                    run_index = 0
                    raise ConflictError(
                        "CONFLICT", f"the refusal of an earlier run of key={key!r} has expired"
                    )
                if repeatable or is_replay:
                    return self._send_commit(run_key, commit)
                return self._send_only_run(run_key, commit)
            except BaseException as error:
                if not repeatable:
                    self._transaction_history.record_call(key)
                # A reused key means that an earlier process finished this run in the meantime.
                if not (isinstance(error, LockstepError) and error.code in _OUTCOME_CODES):
                    raise
                if is_replay:
                    raise
                if not repeatable:
                    raise type(error)(error.code, f"{error.message}; {_RERUN_ADVICE}") from error
                conflict_count += 1
                if conflict_count >= max_runs:
                    raise
            time.sleep(compute_backoff(conflict_count - 1))

    def _send_only_run(self, run_key: str, commit: EncodedCommit) -> CommitResult:
        """Keeps a commit that may still arrive, since its function cannot build it again."""
        try:
            return self._send_commit(run_key, commit)
        except BaseException as error:
            if isinstance(error, OutcomeUnknownError) or not isinstance(error, LockstepError):
                self._unknown_commits.add_commit(run_key, commit)
            raise

    def _resend_commit(self, run_key: str) -> None:
        """Returns once ``run_key`` has committed. Only a final outcome rules out a late arrival."""
        commit = self._unknown_commits.find_commit(run_key)
        advice = f"the commit of key={run_key!r} may still arrive; {_RERUN_ADVICE}"
        if commit is None:
            raise OutcomeUnknownError("OUTCOME_UNKNOWN", advice)
        try:
            self._send_commit(run_key, commit)
        except LockstepError as error:
            if error.code in _OUTCOME_CODES:
                raise type(error)(error.code, f"{error.message}; {_RERUN_ADVICE}") from error
            raise OutcomeUnknownError("OUTCOME_UNKNOWN", f"{error}; {advice}") from error

    def _are_runs_refused(self, key: str, run_count: int) -> bool:
        states = (self.find_outcome(f"{key}#{index}").state for index in range(run_count))
        return all(state == "refused" for state in states)

    def _open_snapshot_before(self, version: int | None) -> Snapshot:
        """Returns the predecessor of ``version`` if it is retained, or else the latest version."""
        if version is not None:
            try:
                return Snapshot(self, self.query("SELECT 1", version=version - 1).version)
            except LockstepError as error:
                if error.code != "VERSION_EXPIRED":
                    raise
        # A transaction that finds nothing to write has no commit that would notice a stale read.
        return Snapshot(self, self.query("SELECT 1", max_staleness_ms=0).version)

    def query(
        self,
        sql: str,
        parameters: Sequence[object] = (),
        *,
        version: int | None = None,
        min_version: int | None = None,
        tag: str | None = None,
        timestamp: datetime.datetime | None = None,
        max_staleness_ms: int | None = None,
        branch: str | None = None,
    ) -> QueryResult:
        """Runs one statement at the latest version, or at the one that a selector names.

        If the cluster cannot confirm the latest version, the statement may read one that was the
        latest within ``max_staleness_ms``. The default is the token's limit. With ``branch``, it
        reads that branch as the version has it.
        """
        if timestamp is not None and timestamp.utcoffset() is None:
            raise ValueError(f"timestamp={timestamp} has no time zone")
        request = {
            "statements": [{"sql": sql, "parameters": _encode_parameters(parameters)}],
            "version": version,
            "min_version": min_version,
            "tag": tag,
            "timestamp": timestamp and timestamp.isoformat(),
            "max_staleness_ms": max_staleness_ms,
            "branch": branch,
        }
        body = json.dumps(_drop_none_values(request)).encode()
        response = self._transport.send_request(
            "POST", "/v1/query", [body], RESULT_HEADERS, read_table, guess_dataset(sql)
        )
        staleness_ms = response.headers.get("Lockstep-Staleness-Ms")
        return QueryResult(
            int(response.headers["Lockstep-Version"]),
            response.body,
            None if staleness_ms is None else int(staleness_ms),
        )

    def open_snapshot(self, *, branch: str | None = None) -> Snapshot:
        """Returns the latest version, which stays readable for the retention period."""
        return Snapshot(self, self.query("SELECT 1", branch=branch).version, branch=branch)


def _encode_request(
    key: str,
    operations: Sequence[Operation],
    reads: Sequence[Read | _QueryRead],
    fields: dict[str, Any],
) -> EncodedCommit:
    # HTTP drops the spaces around a header's value, so different keys would become one.
    if not re.fullmatch("[!-~]([ -~]*[!-~])?", key):
        raise ValueError(f"key={key!r} must be printable ASCII, without a space at either end")
    return encode_commit(_drop_none_values(fields), operations, reads)


def _drop_none_values(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}


def _encode_parameters(parameters: Sequence[object]) -> list[object]:
    """Rejects the containers whose iteration yields keys, characters or an arbitrary order."""
    if isinstance(parameters, Mapping | Set | str | bytes | bytearray) and parameters:
        raise TypeError(
            "parameters must be a list or tuple of the values of $1, $2 and so on, "
            f"got a {type(parameters).__name__}"
        )
    return list(map(_encode_parameter, parameters))


def _encode_parameter(value: object) -> object:
    """A string would take the type of its context, through a cast that can round it."""
    match value:
        case float() | decimal.Decimal() if not decimal.Decimal(value).is_finite():
            return {"type": "DOUBLE", "value": json.dumps(float(value))}  # Such as -Infinity
        case decimal.Decimal():
            return {"type": "DECIMAL", "value": str(value)}
        case datetime.datetime():
            type_name = "TIMESTAMP" if value.utcoffset() is None else "TIMESTAMPTZ"
            return {"type": type_name, "value": value.isoformat()}
        case datetime.date():
            return {"type": "DATE", "value": value.isoformat()}
        case uuid.UUID():
            return {"type": "UUID", "value": str(value)}
        case bytes() | bytearray():
            return {"type": "BLOB", "value": base64.b64encode(value).decode()}
        case list() | tuple():
            return list(map(_encode_parameter, value))
    return value
