"""Shows that each check can fail, by changing one event of a correct history."""

from dataclasses import replace

import pytest
from history_checker import check_history
from history_events import Commit, Event, Expiry, Lookup, Mechanisms, Operation, Page
from result_digest import summarize_rows
from telemetry_rows import RowSpec
from workload_schema import list_definitions

TIME_US = 1_700_000_000 * 10**6
COUNT_SQL = "SELECT count(*) AS n FROM {events} e"
VIEW_SQL = "SELECT sum(row_count) AS n FROM {hourly} h"


def create_write(key: str, table: str, version: int, base_version: int | None = None) -> Commit:
    rows = RowSpec(table, version, 100, TIME_US, 1 if table == "accounts" else None)
    operation = Operation("append" if table == "events" else "upsert", f"north.{table}", rows=rows)
    return Commit(key, [operation], base_version, version, version + 0.5, "committed", version)


def create_page(start_time: float, version: int, row_count: int, sql: str = COUNT_SQL) -> Page:
    results = [summarize_rows(sql, ["n"], [[row_count]])]
    return Page("json", "north", None, "UTC", {}, None, start_time, start_time, version, results)


SETUP = Commit("setup", list_definitions("north"), None, 1, 1.5, "committed", 1)
HISTORY: list[Event] = [
    SETUP,
    create_write("first", "events", 2),
    create_write("second", "events", 3),
    create_write("account", "accounts", 4, base_version=3),
    replace(create_write("loser", "accounts", 5, base_version=3), state="refused", version=None),
    create_page(3.2, 2, 100),
    create_page(6, 4, 200),
    create_page(6, 4, 200, VIEW_SQL),
    Lookup("first", "get", "committed", 2),
    Lookup("first", "replay", "committed", 2),
    Lookup("first", "reuse", "reused", None),
    Mechanisms({"fragments": 3}),
]
OLD_PAGE = replace(create_page(6, 2, 100), selector={"version": 2}, expected_version=2)
STALE_PAGE = replace(create_page(6, 2, 100), selector={"max_staleness_ms": 4000}, staleness_ms=3000)
FALSE_REFUSAL = replace(create_write("other", "accounts", 7, 4), state="refused", version=None)


def test_accepts_correct_history() -> None:
    assert not check_history([*HISTORY, OLD_PAGE, STALE_PAGE]).violations


def test_applies_commit_whose_client_gave_up() -> None:
    commit = replace(create_write("late", "events", 7), state="absent", version=None)
    events = [*HISTORY, commit, create_page(9, 7, 300)]
    assert list(check_history(events).violations) == ["SNAPSHOT_CONTENTS"]
    assert not check_history([*events, Lookup("late", "get", "committed", 7)]).violations


def test_expires_no_recent_row() -> None:
    events = [*HISTORY, Expiry(7, ["north.events"]), create_page(9, 7, 0)]
    assert list(check_history(events).violations) == ["SNAPSHOT_CONTENTS"]


@pytest.mark.parametrize(
    ("check", "event"),
    [
        ("SNAPSHOT_CONTENTS", create_page(6, 4, 199)),
        ("VIEW_CONTENTS", create_page(6, 4, 100, VIEW_SQL)),
        ("ROW_POLICY", replace(create_page(6, 4, 200), tenant_id=7)),
        ("OLD_VERSION_CONTENTS", replace(OLD_PAGE, results=create_page(6, 2, 200).results)),
        ("SELECTED_VERSION", replace(OLD_PAGE, expected_version=3)),
        ("FRESHNESS", create_page(3.8, 2, 100)),
        ("FRESHNESS", replace(create_page(3, 2, 100), selector={"min_version": 3})),
        ("FRESHNESS", replace(STALE_PAGE, staleness_ms=2000)),
        ("STALENESS", replace(STALE_PAGE, staleness_ms=5000)),
        ("STALENESS", replace(STALE_PAGE, selector={})),
        ("DURABILITY", Lookup("second", "get", "absent", None)),
        ("SINGLE_OUTCOME", Lookup("first", "replay", "committed", 7)),
        ("SINGLE_OUTCOME", Lookup("first", "replay", "reused", None)),
        ("SINGLE_OUTCOME", Lookup("first", "reuse", "committed", 2)),
        ("CONFLICT_REFUSAL", create_write("other", "accounts", 7, base_version=3)),
        ("NO_FALSE_CONFLICT", FALSE_REFUSAL),
        ("NO_FALSE_CONFLICT", replace(FALSE_REFUSAL, base_version=None)),
        ("COMPLETE_HISTORY", Mechanisms({"fragments": 3, "seal_steps": 0})),
    ],
)
def test_reports_violation(check: str, event: Event) -> None:
    assert list(check_history([*HISTORY, event]).violations) == [check]
