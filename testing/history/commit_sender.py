"""Sends commits on either port, retries them under their key, and records the outcomes."""

import random
import time
from dataclasses import replace
from typing import Any

import psycopg
import pyarrow as pa
from history_events import Commit, Lookup, Operation
from http_api import RETRYABLE_STATUSES, Request, Response, create_commit_request
from input_formats import (
    CONTENT_TYPES,
    JSON_ROWS,
    encode_csv,
    encode_json_rows,
    encode_part,
    swap_two_values,
)
from recording import RETRYABLE_SQL_STATES, Recording
from telemetry_rows import COLUMN_TYPES, generate_rows
from workload_schema import format_statement

COPY = "copy"
RETRY_TIMEOUT_S = 300
# A statement whose rows keep changing may stay OVERLOADED.
STATEMENT_RETRY_TIMEOUT_S = 10


def encode_commit(
    key: str,
    operations: list[Operation],
    batches: list[pa.Table | None],
    base_version: int | None,
    layout_seed: int,
) -> Request:
    items: list[dict[str, Any]] = []
    parts = {}
    for index, (operation, rows) in enumerate(zip(operations, batches, strict=True)):
        if statements := _list_statements(operation):
            dataset = operation.table.partition(".")[0]
            items += [{"op": "sql", "sql": format_statement(sql, dataset)} for sql in statements]
            continue
        item: dict[str, Any] = {"op": operation.op, "table": operation.table}
        item |= {"where": operation.where, "version": operation.version}
        if operation.input_format == JSON_ROWS:
            item["rows"] = encode_json_rows(rows, layout_seed)
        elif operation.input_format:
            item["part"] = f"part{index}"
            content = encode_part(rows, operation.input_format, layout_seed + index)
            parts[item["part"]] = (CONTENT_TYPES[operation.input_format], content)
        items.append(item)
    body = {"base_version": base_version or "latest", "operations": items}
    return create_commit_request(key, body, parts)


def _list_statements(operation: Operation) -> list[str]:
    name = operation.table
    match operation.op:
        case "view":
            return [f"CREATE OR REPLACE VIEW {name} AS {operation.sql}"]
        case "materialized_view":
            return [
                f"DROP MATERIALIZED VIEW IF EXISTS {name}",
                f"CREATE MATERIALIZED VIEW {name} AS {operation.sql}",
            ]
        case "clone":
            source = f"{name.removesuffix('_copy')} AT VERSION {operation.version}"
            return [f"CREATE OR REPLACE TABLE {name} CLONE {source}"]
    return [operation.sql] if operation.sql else []


class CommitSender:
    def __init__(self, recording: Recording, name: str, seed: int) -> None:
        self._recording = recording
        self._name = name
        self._choices = random.Random(f"{seed}-{name}-layouts")
        self._commit_count = 0

    def send_commit(self, operations: list[Operation], base_version: int | None = None) -> Commit:
        self._commit_count += 1
        key = f"{self._name}-{self._commit_count}"
        batches = [item.rows and generate_rows(item.rows) for item in operations]
        commit = Commit(key, operations, base_version, time.monotonic(), 0, "absent")
        if operations[0].input_format == COPY:
            state, version = self._copy_rows(key, operations[0], batches[0])
        else:
            state, version = self._parse_outcome(commit, self._send_request(commit, batches))
        commit = replace(commit, end_time=time.monotonic(), state=state, version=version)
        self._recording.history.write_event(commit)
        self._recording.keys.append(key)
        if version:
            self._recording.recent_versions.append((version, commit.start_time))
        if state != "absent" and operations[0].input_format != COPY:
            self._repeat_commit(commit, batches)
        return commit

    def _send_request(self, commit: Commit, batches: list[pa.Table | None]) -> Response:
        reads_rows = any(item.op in ("sql", "alter") or item.where for item in commit.operations)
        deadline = time.monotonic() + (STATEMENT_RETRY_TIMEOUT_S if reads_rows else RETRY_TIMEOUT_S)
        while True:
            layout_seed = self._choices.getrandbits(32)
            response = self._recording.api.send_once(
                encode_commit(
                    commit.key, commit.operations, batches, commit.base_version, layout_seed
                )
            )
            if response.status not in RETRYABLE_STATUSES or time.monotonic() > deadline:
                return response
            self._recording.retryable_error_counts[f"commit {response.get_error_code()}"] += 1
            time.sleep(0.5)

    def _parse_outcome(self, commit: Commit, response: Response) -> tuple[str, int | None]:
        code = response.get_error_code()
        if code is None:
            return "committed", response.parse_json()["version"]
        if code == "CONFLICT":
            return "refused", None
        names_version = commit.base_version or any(item.version for item in commit.operations)
        is_late = time.monotonic() - commit.start_time > self._recording.retention_s / 2
        may_have_expired = code == "VERSION_EXPIRED" and names_version and is_late
        if response.status not in RETRYABLE_STATUSES and not may_have_expired:
            self._recording.record_failure("DOCUMENTED_ERRORS", f"{response.content!r}: {commit}")
        return "absent", None

    def _repeat_commit(self, commit: Commit, batches: list[pa.Table | None]) -> None:
        """Sometimes sends a finished key again, with the same rows or with two values swapped."""
        method = self._choices.choices(["replay", "reuse", None], [1, 1, 8])[0]
        if method == "reuse":
            index = self._choices.randrange(len(batches))
            changed = batches[index] and swap_two_values(batches[index], self._commit_count)
            if not changed:
                return
            batches = [*batches[:index], changed, *batches[index + 1 :]]
        if method is None:
            return
        response = self._send_request(commit, batches)
        if response.get_error_code() == "IDEMPOTENCY_KEY_REUSED":
            self._recording.history.write_event(Lookup(commit.key, method, "reused", None))
        elif response.status not in RETRYABLE_STATUSES:
            outcome = self._parse_outcome(commit, response)
            self._recording.history.write_event(Lookup(commit.key, method, *outcome))

    def _copy_rows(self, key: str, operation: Operation, rows: pa.Table) -> tuple[str, int | None]:
        recording, content = self._recording, encode_csv(rows)
        options = "FORMAT csv, HEADER" + (", UPSERT" if operation.op == "upsert" else "")
        sql = f"COPY {operation.table} ({', '.join(COLUMN_TYPES)}) FROM STDIN ({options})"
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while True:
            try:
                setting = f"lockstep.idempotency_key={key}"
                with recording.connect_postgres(recording.api.token, setting) as connection:
                    with connection.cursor().copy(sql) as copy:
                        copy.write(content)
                    version = connection.info.parameter_status("lockstep.committed_version")
                    return "committed", int(str(version))
            except psycopg.Error as error:
                is_retryable = error.sqlstate in (*RETRYABLE_SQL_STATES, "40001")
                if not is_retryable or time.monotonic() > deadline:
                    raise
                recording.retryable_error_counts[f"copy {error.sqlstate}"] += 1
            time.sleep(0.5)
