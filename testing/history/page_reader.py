"""Reads dashboard pages as JSON, as Arrow and on the PostgreSQL port, and records them."""

import random
import time
from dataclasses import dataclass, field, replace
from typing import Any

import psycopg
import pyarrow as pa
from dashboard_queries import Panel, Query, choose_panel, create_query
from history_events import Page, Result
from http_api import RETRYABLE_STATUSES, create_request
from input_formats import ARROW_STREAM
from recording import RETRYABLE_SQL_STATES, Recording
from result_digest import summarize_arrow, summarize_json, summarize_rows
from workload_schema import DATASETS, TENANT_IDS, format_statement

TIME_ZONES = ["UTC", "Asia/Tokyo", "Asia/Kolkata"]
DASHBOARD_DURATION_S = 30
PANELS_PER_DASHBOARD = 12


@dataclass(frozen=True)
class Selection:
    selector: dict[str, Any] = field(default_factory=dict)
    expected_version: int | None = None
    retention_end_time: float = float("inf")


class QueryError(Exception):
    def __init__(self, code: str | None, message: str, is_retryable: bool) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.is_retryable = is_retryable


class PageReader:
    def __init__(self, recording: Recording, choices: random.Random) -> None:
        self._recording = recording
        self._choices = choices
        self._connections: dict[str, psycopg.Connection] = {}

    def read_random_page(
        self, selection: Selection | None = None, *, is_repeated: bool = True
    ) -> None:
        choices = self._choices
        interface = choices.choice(["json", "json", "arrow", "postgres", "postgres"])
        tenant_id = None
        if selection is None:
            tenant_id = choices.choice([None, None, None, choices.choice(TENANT_IDS)])
            selection = self._choose_selection()
        now_us = self._recording.get_event_time_us()
        query_count = 1 if interface == "arrow" else choices.choice([1, 4])
        queries = [
            create_query(self._choose_panel(is_repeated), choices, now_us, tenant_id)
            for _ in range(query_count)
        ]
        self.read_page(interface, choices.choice(DATASETS), queries, selection, tenant_id)

    def _choose_panel(self, is_repeated: bool) -> Panel:
        """All readers mostly repeat one dashboard, so that nodes adapt their caches to it."""
        if not is_repeated or self._choices.random() < 0.25:
            return choose_panel(self._choices)
        dashboard_index = int(time.monotonic() / DASHBOARD_DURATION_S)
        seed = f"{dashboard_index}-{self._choices.randrange(PANELS_PER_DASHBOARD)}"
        return choose_panel(random.Random(seed), is_live=dashboard_index % 3 > 0)

    def _choose_selection(self) -> Selection:
        max_age_s = self._choices.choice([3, self._recording.retention_s * 0.9])
        version, retention_end_time = self._recording.choose_version(self._choices, max_age_s)
        selections = [
            Selection(),
            Selection({"min_version": version}),
            Selection({"version": version}, version, retention_end_time),
            Selection({"max_staleness_ms": self._choices.choice([2_000, 60_000])}),
        ]
        return self._choices.choices(selections, [5, 1, 3, 2])[0]

    def read_page(
        self,
        interface: str,
        dataset: str,
        queries: list[Query],
        selection: Selection,
        tenant_id: int | None = None,
    ) -> bool:
        """Returns False after a retryable error."""
        recording = self._recording
        token = recording.api.token if tenant_id is None else recording.tenant_tokens[tenant_id]
        time_zone = self._choices.choice(TIME_ZONES) if interface == "postgres" else "UTC"
        selector, expected_version = selection.selector, selection.expected_version
        page = Page(
            interface, dataset, tenant_id, time_zone, selector, expected_version, 0, 0, version=0
        )
        start_time = time.monotonic()
        try:
            read = self._read_from_postgres if interface == "postgres" else self._read_from_http
            page = read(page, token, queries)
        except QueryError as error:
            if error.is_retryable:
                recording.retryable_error_counts[f"query {error.code}"] += 1
                return False
            if error.code not in ("VERSION_EXPIRED", "72000"):
                recording.record_failure("DOCUMENTED_ERRORS", f"{error}: {page} {queries}")
            elif time.monotonic() < selection.retention_end_time:
                recording.record_failure("RETENTION", f"{error}: {page}")
            return True
        recording.history.write_event(
            replace(page, start_time=start_time, end_time=time.monotonic())
        )
        if not selector:
            recording.recent_versions.append((page.version, start_time))
        return True

    def _read_from_http(self, page: Page, token: str, queries: list[Query]) -> Page:
        statements = [
            {"sql": format_statement(query.sql, page.dataset), "parameters": query.parameters}
            for query in queries
        ]
        accept = ARROW_STREAM if page.interface == "arrow" else "application/json"
        body = {"statements": statements, **page.selector}
        request = create_request("POST", "/v1/query", body, Accept=accept)
        response = replace(self._recording.api, token=token).send_once(request)
        if code := response.get_error_code():
            raise QueryError(code, response.content.decode(), response.status in RETRYABLE_STATUSES)
        if page.interface == "arrow":
            table = pa.ipc.open_stream(response.content).read_all()
            return replace(
                page,
                version=int(response.headers["lockstep-version"]),
                results=[summarize_arrow(queries[0].literal_sql, table)],
                staleness_ms=int(response.headers.get("lockstep-staleness-ms", 0)),
            )
        answer = response.parse_json()
        literal_statements = [query.literal_sql for query in queries]
        return replace(
            page,
            version=answer["version"],
            results=list(map(summarize_json, literal_statements, answer["results"])),
            staleness_ms=answer.get("staleness_ms", 0),
        )

    def _read_from_postgres(self, page: Page, token: str, queries: list[Query]) -> Page:
        """A session keeps its prepared statements while its zone and search path change."""
        try:
            connection = self._connections.pop(token, None) or self._recording.connect_postgres(
                token
            )
            try:
                results = self._run_transaction(connection, page, queries)
                version, staleness_ms = (
                    int(connection.execute(f"SHOW lockstep.{name}").fetchall()[0][0] or 0)
                    for name in ("read_version", "staleness_ms")
                )
            except psycopg.Error:
                connection.close()
                raise
        except psycopg.Error as error:
            # As in PostgreSQL, a prepared SELECT * cannot follow a change of the columns.
            is_stale = error.sqlstate == "0A000" and "cached plan" in str(error)
            is_retryable = is_stale or error.sqlstate in RETRYABLE_SQL_STATES
            raise QueryError(error.sqlstate, str(error), is_retryable) from error
        self._connections[token] = connection
        return replace(page, version=version, results=results, staleness_ms=staleness_ms)

    def _run_transaction(
        self, connection: psycopg.Connection, page: Page, queries: list[Query]
    ) -> list[Result]:
        settings = {"TimeZone": page.time_zone, "search_path": page.dataset}
        for name, value in page.selector.items():
            settings[f"lockstep.{name.removesuffix('_ms')}"] = value
        results = []
        with connection.transaction():
            for name, value in settings.items():
                connection.execute(f"SET LOCAL {name} = '{value}'", prepare=False)
            for query in queries:
                sql = format_statement(query.sql, self._choices.choice([page.dataset, None]))
                is_binary = self._choices.random() < 0.3 and "SELECT *" not in sql
                cursor = connection.execute(sql, query.parameters, binary=is_binary)
                names = [column.name for column in cursor.description or []]
                results.append(summarize_rows(query.literal_sql, names, cursor.fetchall()))
        return results
