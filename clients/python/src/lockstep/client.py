"""The client: commits, queries and snapshots."""

import base64
import datetime
import decimal
import http.client
import json
import re
import ssl
import time
import uuid
from collections.abc import Callable, Sequence
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, Literal, Self
from urllib.parse import quote

import pyarrow as pa

from lockstep.errors import ConflictError, LockstepError, OutcomeUnknownError
from lockstep.history import (
    EarlierRun,
    WriteHistory,
    WriteId,
    identify_writes,
)
from lockstep.nodes import guess_dataset
from lockstep.operations import (
    ARROW_STREAM,
    EncodedCommit,
    EncodedWrite,
    Operation,
    Read,
    encode_commit,
)
from lockstep.transport import Attempts, RetriesExhaustedError, Transport, compute_backoff

# Well within the 24 hours for which a refusal is kept after it was last read.
_REFUSAL_RECHECK_AGE_S = 12 * 3600

# These errors report the recorded outcome of the key, which covers all attempts.
_OUTCOME_CODES = frozenset({"CONFLICT", "IDEMPOTENCY_KEY_REUSED"})


@dataclass(frozen=True)
class CommitResult:
    version: int
    replayed: bool
    """Whether an earlier request with the same key made the commit."""


@dataclass(frozen=True)
class Outcome:
    state: Literal["committed", "refused", "pending", "absent"]
    version: int | None = None


@dataclass(frozen=True)
class QueryResult:
    version: int
    table: pa.Table


@dataclass
class _QueryRead:
    sql: str
    parameters: list[object]
    failed: bool = True


@dataclass
class Snapshot:
    """One version, for several queries that must agree."""

    client: "Client"
    version: int
    reads: list[Read | _QueryRead] = field(default_factory=list)
    allows_empty_writes: bool = False
    allows_changed_writes: bool = False
    has_listed_positions: bool = False

    def has_read(self) -> bool:
        return bool(self.reads) or self.has_listed_positions

    def query(self, sql: str, parameters: Sequence[object] = ()) -> pa.Table:
        """In ``run_transaction``, a concurrent change to what it reads is a conflict."""
        read = _QueryRead(sql, list(map(_encode_parameter, parameters)))
        try:
            table = self.client.query(sql, parameters, version=self.version).table
            read.failed = False
            return table
        finally:
            if read not in self.reads:
                self.reads.append(read)

    def list_positions(self, dataset: str) -> dict[str, int]:
        """Returns the position of each stream at this version."""
        self.has_listed_positions = True
        return self.client.list_positions(dataset, version=self.version)

    def declare_read(self, table: str, where: str = "true") -> None:
        """In ``run_transaction``, makes a concurrent change to the matching rows a conflict."""
        self.reads.append(Read(table, where))

    def allow_empty_writes(self) -> None:
        """In ``run_transaction``, lets this run omit an earlier run's operation, or its rows."""
        self.allows_empty_writes = True

    def allow_changed_writes(self) -> None:
        """In ``run_transaction``, lets a rerun's writes depend on more than what it reads."""
        self.allows_changed_writes = True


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
        self._commit_history = WriteHistory()
        self._transaction_history = WriteHistory()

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
    ) -> CommitResult:
        """Applies ``operations`` atomically, at most once for the idempotency ``key``.

        ``base_version`` is the version that the data was derived from, or ``"latest"`` if nothing
        was read. It is optional if every operation is an ``Append`` or ``Sql``.

        Raises:
            ConflictError: a commit after ``base_version`` changed the same rows.
            OutcomeUnknownError: it may have committed. Call again with the same key and operations.
            ValueError: a write has no rows, but had some when a call with this key failed.
        """
        fields = {"base_version": base_version, "message": message}
        commit = _encode_request(key, operations, reads, fields)
        writes = identify_writes(commit.writes)
        if emptied := self._commit_history.record_run(key, writes) & writes.keys():
            problem = f"{min(emptied)[0]} has no rows"
            raise _create_consumed_error(key, problem, "omit the write, or use Delete")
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
        return CommitResult(result["version"], result["replayed"])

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
        max_runs: int = 20,
    ) -> CommitResult:
        """Commits the result of ``build_operations`` exactly once, rerunning it after a conflict.

        Run N uses the key ``key#N``, and starts only once the key of run N-1 is refused, which is
        final. So at most one run commits, even if the job restarts and calls this again.

        If the key has committed, ``build_operations`` reads the preceding version, and its result
        is compared with the committed operations instead of being applied.

        Raises:
            LockstepError: with ``IDEMPOTENCY_KEY_REUSED`` if the key committed other operations.
            ValueError: an earlier run of this key may have consumed the input. See
                ``Snapshot.allow_empty_writes`` and ``Snapshot.allow_changed_writes``.
        """
        run_index = 0
        conflict_count = 0
        earlier: EarlierRun | None = None
        start_time = time.monotonic()
        while True:
            run_key = f"{key}#{run_index}"
            outcome = self.find_outcome(run_key)
            if outcome.state == "refused":
                run_index += 1
                continue
            snapshot = self._open_snapshot_before(outcome.version)
            operations = build_operations(snapshot)
            fields = {"base_version": snapshot.version, "compare": "operations"}
            commit = _encode_request(run_key, operations, snapshot.reads, fields)
            writes = identify_writes(commit.writes)
            if outcome.state != "committed":
                self._check_omitted_writes(key, snapshot, writes)
                if earlier:
                    self._check_changed_writes(key, snapshot, writes, earlier, build_operations)
                is_late = time.monotonic() - start_time > _REFUSAL_RECHECK_AGE_S
                if is_late and not self._are_runs_refused(key, run_index):
                    # A repeat of the job would stop at the expired key, and miss this run's commit.
                    run_index = 0
                    earlier = EarlierRun(snapshot.version, snapshot.has_read(), writes)
                    continue
            try:
                result = self._send_commit(run_key, commit)
                self._transaction_history.remove_key(key)
                return result
            except LockstepError as error:
                if outcome.state == "committed":
                    raise
                # A reused key means that an earlier process finished this run in the meantime.
                if not isinstance(error, ConflictError) and error.code != "IDEMPOTENCY_KEY_REUSED":
                    raise
                conflict_count += 1
                if conflict_count >= max_runs:
                    raise
            earlier = EarlierRun(snapshot.version, snapshot.has_read(), writes)
            time.sleep(compute_backoff(conflict_count - 1))

    def _are_runs_refused(self, key: str, run_count: int) -> bool:
        states = (self.find_outcome(f"{key}#{index}").state for index in range(run_count))
        return all(state == "refused" for state in states)

    def _check_omitted_writes(
        self, key: str, snapshot: Snapshot, writes: dict[WriteId, EncodedWrite]
    ) -> None:
        lost = self._transaction_history.record_run(key, writes)
        if lost and not snapshot.allows_empty_writes:
            problem = f"{min(lost)[0]} has no rows or is omitted"
            raise _create_consumed_error(key, problem, "call snapshot.allow_empty_writes()")

    def _check_changed_writes(
        self,
        key: str,
        snapshot: Snapshot,
        writes: dict[WriteId, EncodedWrite],
        earlier: EarlierRun,
        build_operations: Callable[[Snapshot], Sequence[Operation]],
    ) -> None:
        """Raises if a write differs from ``earlier`` for another reason than the version read.

        A counter and an outer iterator both give other rows, but only the counter gives the earlier
        rows again at the earlier version.
        """
        if snapshot.allows_changed_writes or not (changed := earlier.list_changed_writes(writes)):
            return
        problem = f"{changed[0][0]} has other rows or text"
        refusal = _create_consumed_error(key, problem, "call snapshot.allow_changed_writes()")
        if not (snapshot.has_read() or earlier.has_read):
            raise refusal
        try:
            operations = build_operations(self._open_snapshot_before(earlier.version + 1))
        except LockstepError:
            raise
        except Exception as error:  # For example, the end of an iterator.
            raise refusal from error
        control = identify_writes(encode_commit({}, operations).writes)
        for write_id in changed:
            if write_id not in control or not earlier.has_content(write_id, control[write_id]):
                raise refusal

    def _open_snapshot_before(self, version: int | None) -> Snapshot:
        """Returns the predecessor of ``version`` if it is retained, or else the latest version."""
        if version is not None:
            try:
                return Snapshot(self, self.query("SELECT 1", version=version - 1).version)
            except LockstepError as error:
                if error.code != "VERSION_EXPIRED":
                    raise
        return self.open_snapshot()

    def query(
        self,
        sql: str,
        parameters: Sequence[object] = (),
        *,
        version: int | None = None,
        min_version: int | None = None,
        tag: str | None = None,
        timestamp: datetime.datetime | None = None,
    ) -> QueryResult:
        """Runs one statement at the latest version, or at the one that a selector names."""
        if timestamp is not None and timestamp.utcoffset() is None:
            raise ValueError(f"timestamp={timestamp} has no time zone")
        request = {
            "statements": [{"sql": sql, "parameters": list(map(_encode_parameter, parameters))}],
            "version": version,
            "min_version": min_version,
            "tag": tag,
            "timestamp": timestamp and timestamp.isoformat(),
        }
        body = json.dumps(_drop_none_values(request)).encode()
        response = self._transport.send_request(
            "POST", "/v1/query", [body], {"Accept": ARROW_STREAM}, _read_table, guess_dataset(sql)
        )
        return QueryResult(int(response.headers["Lockstep-Version"]), response.body)

    def open_snapshot(self) -> Snapshot:
        """Returns the latest version, which stays readable for the retention period."""
        return Snapshot(self, self.query("SELECT 1").version)


class _CompleteStream:
    """Fails at the end of its input, which pyarrow would take for the end of the result."""

    closed = False

    def __init__(self, response: http.client.HTTPResponse) -> None:
        self._response = response

    def read(self, byte_count: int) -> bytes:
        data = self._response.read(byte_count)
        if len(data) < byte_count:
            raise http.client.HTTPException("the result stream ended before its last batch")
        return data


def _read_table(response: http.client.HTTPResponse) -> pa.Table:
    table = pa.ipc.open_stream(pa.PythonFile(_CompleteStream(response), mode="r")).read_all()
    response.read()  # Closing a socket with unread bytes would reset the connection.
    return table


def _encode_request(
    key: str,
    operations: Sequence[Operation],
    reads: Sequence[Read | _QueryRead],
    fields: dict[str, Any],
) -> EncodedCommit:
    # HTTP drops the spaces around a header's value, so different keys would become one.
    if not re.fullmatch("[!-~]([ -~]*[!-~])?", key):
        raise ValueError(f"key={key!r} must be printable ASCII, without a space at either end")
    fields = {**fields, "reads": [asdict(read) for read in reads] or None}
    return encode_commit(_drop_none_values(fields), operations)


def _create_consumed_error(key: str, problem: str, remedy: str) -> ValueError:
    return ValueError(
        f"{problem} in this run of key={key!r}, so an earlier run may have consumed its input; "
        f"open the input again for each run, or if the difference is intended, {remedy}"
    )


def _drop_none_values(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}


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
