"""Tests against scripted nodes, for the failures that a real cluster cannot produce on demand."""

import datetime
import email
import json
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import lockstep
from lockstep.operations import ARROW_STREAM, encode_commit

COMMITTED = (200, {"version": 7, "replayed": True})
NO_RESPONSE = (0, b"")
CUT_CONFLICT = (409, b"")


def create_error(status: int, code: str) -> tuple[int, Any]:
    return status, {"error": {"code": code, "message": "details"}}


def encode_table(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return bytes(sink.getvalue())


@dataclass
class RecordedRequest:
    path: str
    headers: dict[str, str]
    body: bytes

    def parse_parts(self) -> list[Any]:
        header = f"Content-Type: {self.headers['Content-Type']}\r\n\r\n".encode()
        parts = list(email.message_from_bytes(header + self.body).walk())[1:]
        return [part.get_payload(decode=True) for part in parts]


@dataclass
class ScriptedNode:
    url: str = ""
    responses: list[tuple[int, Any]] = field(default_factory=list)
    requests: list[RecordedRequest] = field(default_factory=list)


@pytest.fixture
def node() -> Iterator[ScriptedNode]:
    script = ScriptedNode()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            script.requests.append(RecordedRequest(self.path, dict(self.headers), body))
            status, content = script.responses.pop(0)
            if (status, content) != NO_RESPONSE:
                self.send_response(status)
                self.send_header("Lockstep-Version", "5")
                self.end_headers()
                is_binary = isinstance(content, bytes)
                self.wfile.write(content if is_binary else json.dumps(content).encode())

        def do_GET(self) -> None:
            self.do_POST()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        script.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield script
        server.shutdown()


def test_resends_identical_commit_after_lost_response(node: ScriptedNode) -> None:
    node.responses += [NO_RESPONSE, create_error(503, "OUTCOME_UNKNOWN"), COMMITTED]
    one_shot_reader = pa.table({"id": [1, 2]}).to_reader()

    result = lockstep.Client(node.url, "t").commit("k", [lockstep.Append("d.t", one_shot_reader)])

    assert result == lockstep.CommitResult(7, replayed=True)
    assert node.requests == [node.requests[0]] * 3
    assert node.requests[0].headers["Idempotency-Key"] == "k"
    assert pa.ipc.open_stream(node.requests[0].parse_parts()[1]).read_all().num_rows == 2


def test_sends_large_and_small_buffers_in_order(node: ScriptedNode) -> None:
    node.responses.append(COMMITTED)
    table = pa.table({"id": range(50_000), "flag": [True, None] * 25_000}).slice(3)

    lockstep.Client(node.url, "t").commit("k", [lockstep.Append("d.t", table)] * 2)

    parts = node.requests[0].parse_parts()[1:]
    assert [pa.ipc.open_stream(part).read_all() for part in parts] == [table, table]


def test_sends_each_batch_of_reader_that_refills_one_buffer(node: ScriptedNode) -> None:
    node.responses.append(COMMITTED)
    row_count = 50_000
    content = bytearray(row_count)
    column = pa.Array.from_buffers(pa.int8(), row_count, [None, pa.py_buffer(content)])

    def fill_batch(value: int) -> pa.RecordBatch:
        content[:] = bytes([value]) * row_count
        return pa.record_batch({"id": column})

    schema = pa.schema({"id": pa.int8()})
    reader = pa.RecordBatchReader.from_batches(schema, map(fill_batch, range(3)))

    lockstep.Client(node.url, "t").commit("k", [lockstep.Append("d.t", reader)])

    batches = pa.ipc.open_stream(node.requests[0].parse_parts()[1])
    assert [batch["id"][0].as_py() for batch in batches] == [0, 1, 2]


def test_fails_over_from_unreachable_node(node: ScriptedNode) -> None:
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{closed_port.getsockname()[1]}", node.url]
        for _ in range(10):  # The first node is chosen at random.
            node.responses.append(COMMITTED)
            client = lockstep.Client(urls, "t", retry_timeout_s=0)
            assert client.commit("k", [lockstep.Sql("CREATE SCHEMA d")]).version == 7


def test_reports_unknown_outcome_after_retry_timeout(node: ScriptedNode) -> None:
    node.responses.append(NO_RESPONSE)

    with pytest.raises(lockstep.OutcomeUnknownError, match="key='k'"):
        lockstep.Client(node.url, "t", retry_timeout_s=0).commit("k", [lockstep.Sql("")])


def test_does_not_retry_conflict(node: ScriptedNode) -> None:
    node.responses.append(create_error(409, "CONFLICT"))

    with pytest.raises(lockstep.ConflictError, match="CONFLICT: details"):
        lockstep.Client(node.url, "t").commit("k", [lockstep.Delete("d.t", "true")], base_version=0)

    assert json.loads(node.requests[0].parse_parts()[0])["base_version"] == 0


def test_sends_values_of_named_pandas_index_only(node: ScriptedNode) -> None:
    node.responses.append(COMMITTED)
    frame = pd.DataFrame({"id": [1, 2, 5], "total": [3, 4, 6]})
    frames = [frame.set_index("id"), frame.iloc[[2, 0, 1]]]

    lockstep.Client(node.url, "t").commit("k", [lockstep.Upsert("d.t", data) for data in frames])

    parts = node.requests[0].parse_parts()[1:]
    assert [pa.ipc.open_stream(part).read_all().to_pydict() for part in parts] == [
        {"id": [1, 2, 5], "total": [3, 4, 6]},
        {"id": [5, 1, 2], "total": [6, 3, 4], "__index_level_0__": [None] * 3},
    ]


@pytest.mark.parametrize("dtype", ["object", "category"])
@pytest.mark.parametrize(
    "values",
    [
        [datetime.datetime(2027, 1, 1), 45000.5],
        [pd.Timestamp("2027-01-01"), None, 0],
        [datetime.date(2027, 1, 1), 20270102],
        [datetime.time(1, 2), 7],
        [2.5, True],
        [0.5, Decimal("0.1")],
        [7, np.timedelta64(5, "s")],
        ["YQ==", b"a"],
        [datetime.time(1, 2, tzinfo=datetime.timezone(datetime.timedelta(hours=5)))],
    ],
)
def test_rejects_value_that_pyarrow_would_alter(
    node: ScriptedNode, values: list[object], dtype: str
) -> None:
    node.responses.append(COMMITTED)
    frame = pd.DataFrame({"at": pd.Series(values, dtype=object).astype(dtype)})

    with pytest.raises(ValueError, match="column 'at' "):
        lockstep.Client(node.url, "t").commit("k", [lockstep.Append("d.t", frame)])

    assert node.requests == []


@pytest.mark.parametrize(("zone", "suffix"), [(None, ""), ("UTC", "+00:00")])
def test_sends_nanoseconds_beside_an_out_of_range_year(zone: str | None, suffix: str) -> None:
    texts = ["2027-01-02T03:04:05.123456789", None, "9999-12-31T00:00:00"]
    values = [text and pd.Timestamp(text, tz=zone) for text in texts]
    frame = pd.DataFrame({"at": pd.Series(values, dtype=object)})

    commit = encode_commit({}, [lockstep.Append("d.t", frame)])

    stream = b"".join(commit.body_chunks).split(ARROW_STREAM.encode() + b"\r\n\r\n")[1]
    expected = [text and text + suffix for text in texts]
    assert pa.ipc.open_stream(stream).read_all()["at"].to_pylist() == expected


@pytest.mark.parametrize("year", ["12000", "0000", "-0100"])
@pytest.mark.parametrize("is_nested", [False, True])
def test_rejects_timestamp_object_outside_datetime_range(year: str, is_nested: bool) -> None:
    value = pd.Timestamp(np.datetime64(f"{year}-01-01", "s"))
    frame = pd.DataFrame({"at": pd.Series([{"a": [value]} if is_nested else value], dtype=object)})

    with pytest.raises(ValueError, match=r"column 'at' .* year"):
        encode_commit({}, [lockstep.Append("d.t", frame)])


@pytest.mark.parametrize("parameters", [{"1": 7}, {7}, "7", b"7"])
def test_rejects_parameters_that_are_no_list_of_values(node: ScriptedNode, parameters: Any) -> None:
    client = lockstep.Client(node.url, "t", retry_timeout_s=0)

    for reader in (client, lockstep.Snapshot(client, 1)):
        with pytest.raises(TypeError, match="parameters must be a list or tuple"):
            reader.query("SELECT $1", parameters)

    assert node.requests == []


def test_rejects_truncated_result(node: ScriptedNode) -> None:
    node.responses.append((200, encode_table(pa.table({"id": [1]}))[:-8]))

    with pytest.raises(lockstep.LockstepError, match="ended before"):
        lockstep.Client(node.url, "t", retry_timeout_s=0).query("FROM d.t")


def test_retries_truncated_responses(node: ScriptedNode) -> None:
    table = pa.table({"id": [1]})
    node.responses += [(200, encode_table(table)[:-8]), (200, encode_table(table))]
    node.responses += [(200, b""), COMMITTED, (200, b'{"sta'), (200, {"state": "absent"})]
    client = lockstep.Client(node.url, "t")

    assert client.query("FROM d.t").table == table
    assert client.commit("k", [lockstep.Sql("")]).version == 7
    assert client.find_outcome("k").state == "absent"


def test_retries_error_response_that_is_cut_within_its_headers(node: ScriptedNode) -> None:
    node.responses += [CUT_CONFLICT, create_error(409, "CONFLICT")]

    with pytest.raises(lockstep.ConflictError):
        lockstep.Client(node.url, "t").commit("k", [lockstep.Sql("")])


@pytest.mark.parametrize("omitted_bytes", [8, 9, 20, 150])
def test_retries_only_a_retryable_error_at_the_end_of_a_result(
    node: ScriptedNode, omitted_bytes: int
) -> None:
    stream = encode_table(pa.table({"id": [1]}))[:-omitted_bytes]
    for status, body in (create_error(503, "UNAVAILABLE"), create_error(400, "INVALID_SQL")):
        suffix = f"\nLockstep-Error: {status} {json.dumps(body)}\n"
        node.responses.append((200, stream + suffix.encode()))

    with pytest.raises(lockstep.LockstepError) as failure:
        lockstep.Client(node.url, "t", retry_timeout_s=20).query("FROM d.t")

    assert (failure.value.code, len(node.requests)) == ("INVALID_SQL", 2)


def test_reads_result_whose_value_looks_like_an_error(node: ScriptedNode) -> None:
    table = pa.table({"text": ['\nLockstep-Error: 400 {"error": {}}\n']})
    node.responses.append((200, encode_table(table)))

    assert lockstep.Client(node.url, "t").query("FROM d.t").table == table


@pytest.mark.parametrize("values", [[{"a": 1}, {"b": 1}], [{1: 2}], [[1, "a"]], [[1], {"a": 1}]])
def test_rejects_nested_values_without_one_type(values: list[object]) -> None:
    frame = pd.DataFrame({"at": pd.Series(values, dtype=object)})

    with pytest.raises(ValueError, match="column 'at' "):
        encode_commit({}, [lockstep.Append("d.t", frame)])


def test_rejects_timestamp_without_time_zone(node: ScriptedNode) -> None:
    with pytest.raises(ValueError, match="no time zone"):
        lockstep.Client(node.url, "t").query("FROM d.t", timestamp=datetime.datetime(2027, 1, 7))


@pytest.mark.parametrize(("state", "expected_key"), [("refused", "k#1"), ("absent", "k#0")])
def test_commits_long_run_only_while_earlier_run_is_refused(
    node: ScriptedNode, monkeypatch: pytest.MonkeyPatch, state: str, expected_key: str
) -> None:
    run = [(200, {"state": "absent"}), (200, encode_table(pa.table({"one": [1]})))]
    node.responses += [(200, {"state": "refused"}), *run, (200, {"state": state})]
    node.responses += [*(run if state == "absent" else []), COMMITTED]

    def build_operations(_: lockstep.Snapshot) -> list[lockstep.Sql]:
        read_clock = time.monotonic
        monkeypatch.setattr(time, "monotonic", lambda: read_clock() + 26 * 3600)
        return [lockstep.Sql("")]

    lockstep.Client(node.url, "t").run_transaction("k", build_operations, repeatable=True)

    commits = [request for request in node.requests if request.path == "/v1/commits"]
    assert [request.headers["Idempotency-Key"] for request in commits] == [expected_key]


def test_transaction_adopts_commit_of_earlier_process(node: ScriptedNode) -> None:
    node.responses += [
        (200, {"state": "refused"}),
        (200, {"state": "pending"}),
        (200, encode_table(pa.table({"one": [1]}))),
        create_error(422, "IDEMPOTENCY_KEY_REUSED"),
        (200, {"state": "committed", "version": 9}),
        (200, encode_table(pa.table({"one": [1]}))),
        (200, {"version": 9, "replayed": True}),
    ]

    result = lockstep.Client(node.url, "t").run_transaction(
        "a/b", lambda _: [lockstep.Sql("")], repeatable=True
    )

    assert result == lockstep.CommitResult(9, replayed=True)
    assert node.requests[3].headers["Idempotency-Key"] == "a/b#1"
    assert node.requests[4].path == "/v1/commits/a%2Fb%231"


@pytest.mark.parametrize(
    ("responses", "expected_code"),
    [
        ([NO_RESPONSE, create_error(401, "UNAUTHENTICATED")], "OUTCOME_UNKNOWN"),
        ([(504, b"timeout"), create_error(403, "PERMISSION_DENIED")], "OUTCOME_UNKNOWN"),
        ([(500, b"proxy error")], "OUTCOME_UNKNOWN"),
        ([NO_RESPONSE, create_error(409, "CONFLICT")], "CONFLICT"),
        ([create_error(429, "OVERLOADED"), create_error(400, "INVALID_SQL")], "INVALID_SQL"),
    ],
)
def test_reports_failure_only_if_no_attempt_can_have_committed(
    node: ScriptedNode, responses: list[tuple[int, Any]], expected_code: str
) -> None:
    node.responses += responses

    with pytest.raises(lockstep.LockstepError) as error:
        lockstep.Client(node.url, "t").commit("k", [lockstep.Sql("")])

    assert error.value.code == expected_code


def test_rejects_key_that_http_would_change(node: ScriptedNode) -> None:
    node.responses.append(COMMITTED)

    with pytest.raises(ValueError, match="key=' k' must be printable ASCII"):
        lockstep.Client(node.url, "t").commit(" k", [lockstep.Sql("")])


def test_sends_rows_of_reader_again_after_unknown_outcome(node: ScriptedNode) -> None:
    node.responses += [NO_RESPONSE, COMMITTED]
    table = pa.table({"id": range(50_000), "flag": [True, None] * 25_000})
    reader = table.to_reader(max_chunksize=100)
    client = lockstep.Client(node.url, "t", retry_timeout_s=0)

    with pytest.raises(lockstep.OutcomeUnknownError):
        client.commit("k", [lockstep.Append("d.t", reader)])
    client.commit("k", [lockstep.Append("d.t", reader)])

    parts = [request.parse_parts()[1] for request in node.requests]
    assert parts[0] == parts[1]
    assert pa.ipc.open_stream(parts[1]).read_all() == table


def test_transaction_resends_its_commit_after_unknown_outcome(node: ScriptedNode) -> None:
    absent, snapshot = (200, {"state": "absent"}), (200, encode_table(pa.table({"one": [1]})))
    node.responses += [absent, snapshot, NO_RESPONSE, absent, NO_RESPONSE, absent, COMMITTED]
    node.responses += [(200, {"state": "committed", "version": 9}), snapshot]
    node.responses.append(create_error(422, "IDEMPOTENCY_KEY_REUSED"))
    client = lockstep.Client(node.url, "t", retry_timeout_s=0)
    ids = iter([1, 2])

    def append_next_id(_: object) -> list[lockstep.Operation]:
        return [lockstep.Append("d.t", pa.table({"id": [next(ids)]}))]

    for _ in range(2):
        with pytest.raises(lockstep.OutcomeUnknownError):
            client.run_transaction("k", append_next_id)
    with pytest.raises(lockstep.LockstepError, match="IDEMPOTENCY_KEY_REUSED"):
        client.run_transaction("k", append_next_id)

    commits = [request for request in node.requests if request.path == "/v1/commits"]
    sent_ids = [pa.ipc.open_stream(item.parse_parts()[1]).read_all()[0][0] for item in commits]
    assert [value.as_py() for value in sent_ids] == [1, 1, 1, 2]


def test_rejects_iterator_wrapped_again_after_unknown_outcome(node: ScriptedNode) -> None:
    table = pa.table({"id": [1, 2]})
    node.responses += [NO_RESPONSE, COMMITTED]
    batches = iter(table.to_batches())
    client = lockstep.Client(node.url, "t", retry_timeout_s=0)

    def build_operations(_: object) -> list[lockstep.Operation]:
        return [lockstep.Append("d.t", pa.RecordBatchReader.from_batches(table.schema, batches))]

    def run_job() -> lockstep.CommitResult:
        return client.commit("k", build_operations(None))

    with pytest.raises(lockstep.OutcomeUnknownError):
        run_job()
    with pytest.raises(ValueError, match=r"a write to d\.t has no rows"):
        run_job()

    assert node.responses == [COMMITTED]


def test_rejects_reader_that_failed_in_an_earlier_commit(node: ScriptedNode) -> None:
    node.responses.append(COMMITTED)
    batches = (pa.record_batch({"id": [1 // divisor]}) for divisor in (1, 0))
    reader = pa.RecordBatchReader.from_batches(pa.schema({"id": pa.int64()}), batches)
    client = lockstep.Client(node.url, "t")

    with pytest.raises(pa.ArrowException, match="by zero"):
        client.commit("k", [lockstep.Append("d.t", reader)])
    with pytest.raises(ValueError, match="an earlier commit has consumed rows"):
        client.commit("k", [lockstep.Append("d.t", reader)])


@dataclass(slots=True)
class StreamWrapper:
    source: Any

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        return self.source.__arrow_c_stream__(requested_schema)


def test_commits_one_source_from_concurrent_threads(node: ScriptedNode) -> None:
    node.responses += [COMMITTED] * 2
    table = pa.table({"id": [1, 2]})
    client = lockstep.Client(node.url, "t")
    futures = []

    class OverlappingSource:
        def __arrow_c_stream__(self, requested_schema: object = None) -> object:
            if threading.current_thread() is threading.main_thread():
                futures.append(pool.submit(client.commit, "b", [lockstep.Append("d.b", self)]))
                wait(futures, timeout=0.5)  # Lets the second commit reach this source.
            return table.__arrow_c_stream__(requested_schema)

    with ThreadPoolExecutor() as pool:
        client.commit("a", [lockstep.Append("d.a", OverlappingSource())])
        futures[0].result()

    parts = [request.parse_parts()[1] for request in node.requests]
    assert [pa.ipc.open_stream(part).read_all() for part in parts] == [table] * 2


def test_exports_other_source_again_unless_it_is_consumed(node: ScriptedNode) -> None:
    node.responses += [COMMITTED] * 4
    table = pa.table({"id": [1, 2]})
    repeatable = lockstep.Append("d.t", StreamWrapper(table))
    one_shot = lockstep.Append("d.t", StreamWrapper(table.to_reader()))
    client = lockstep.Client(node.url, "t")

    for operation in (repeatable, repeatable, one_shot):
        client.commit("k", [operation])
    with pytest.raises(ValueError, match="an earlier commit has consumed rows"):
        client.commit("k", [one_shot])

    parts = [request.parse_parts()[1] for request in node.requests]
    assert [pa.ipc.open_stream(part).read_all() for part in parts] == [table] * 3
