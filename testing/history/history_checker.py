"""Judges a recorded history. Commit versions give the serial order."""

import bisect
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass, field, replace

from history_events import Commit, Event, Expiry, Failure, Lookup, Mechanisms, Operation, Page
from reference_model import ReferenceModel
from workload_schema import EXPIRED_CONDITION, VIEWS

CHECKS = [
    "SNAPSHOT_CONTENTS",
    "VIEW_CONTENTS",
    "ROW_POLICY",
    "OLD_VERSION_CONTENTS",
    "SELECTED_VERSION",
    "FRESHNESS",
    "STALENESS",
    "DURABILITY",
    "SINGLE_OUTCOME",
    "CONFLICT_REFUSAL",
    "NO_FALSE_CONFLICT",
    "COMPLETE_HISTORY",
]
_ROW_OPERATIONS = ("append", "upsert", "delete", "overwrite", "sql")


@dataclass
class Verdict:
    check_counts: Counter[str] = field(default_factory=Counter)
    violations: defaultdict[str, list[str]] = field(default_factory=lambda: defaultdict(list))

    def record_check(self, check: str, holds: bool, *details: object) -> None:
        self.check_counts[check] += 1
        if not holds:
            self.violations[check].append("\n    ".join(map(str, details)))


def check_history(events: list[Event]) -> Verdict:
    verdict = Verdict()
    for event in events:
        if isinstance(event, Failure):
            verdict.record_check(event.check, False, event.message)
        elif isinstance(event, Mechanisms):
            for name, count in event.counts.items():
                verdict.record_check("COMPLETE_HISTORY", count > 0, f"the nodes counted no {name}")
    lookups = [event for event in events if isinstance(event, Lookup)]
    pages = [event for event in events if isinstance(event, Page)]
    commits = _resolve_commits([event for event in events if isinstance(event, Commit)], lookups)
    _check_outcomes(commits, lookups, verdict)
    _check_conflicts(commits, verdict)
    _check_versions(commits, pages, verdict)
    operations = {commit.version: commit.operations for commit in commits if commit.version}
    for event in events:
        if isinstance(event, Expiry):
            operations[event.version] = [
                Operation("delete", table, EXPIRED_CONDITION) for table in event.tables
            ]
    _check_contents(operations, pages, verdict)
    return verdict


def _resolve_commits(commits: list[Commit], lookups: list[Lookup]) -> list[Commit]:
    """A commit whose client gave up has the outcome of its last lookup, at an unknown time."""
    last_lookups = {lookup.key: lookup for lookup in lookups if lookup.method == "get"}
    return [
        replace(commit, state=lookup.state, version=lookup.version, end_time=float("inf"))
        if commit.state == "absent" and (lookup := last_lookups.get(commit.key))
        else commit
        for commit in commits
    ]


def _check_outcomes(commits: list[Commit], lookups: list[Lookup], verdict: Verdict) -> None:
    commits_by_key = {commit.key: commit for commit in commits}
    for lookup in lookups:
        commit = commits_by_key[lookup.key]
        expected = ("reused", None) if lookup.method == "reuse" else (commit.state, commit.version)
        check = "DURABILITY" if lookup.method == "get" else "SINGLE_OUTCOME"
        verdict.record_check(check, (lookup.state, lookup.version) == expected, lookup, commit)
    for version, key_count in Counter(commit.version for commit in commits).items():
        if version is not None:
            verdict.record_check("SINGLE_OUTCOME", key_count == 1, f"{version=} has {key_count=}")


def _list_shared_keys(commit: Commit) -> set[tuple[str, int]]:
    return {
        (operation.table, operation.rows.shared_key)
        for operation in commit.operations
        if operation.rows and operation.rows.shared_key is not None
    }


def _check_conflicts(commits: list[Commit], verdict: Verdict) -> None:
    """Only writers of ``accounts`` have a numeric base, and only their shared keys overlap."""
    committed = [commit for commit in commits if commit.version]
    definition_changes = [
        (commit, {item.table for item in commit.operations if item.op not in _ROW_OPERATIONS})
        for commit in committed
    ]
    for commit in commits:
        if commit.base_version is not None and commit.state != "absent":
            keys = _list_shared_keys(commit)
            conflicts = [
                other.version
                for other in committed
                if commit.base_version < (other.version or 0) < (commit.version or float("inf"))
                and other.start_time < commit.end_time
                and keys & _list_shared_keys(other)
            ]
            check = "CONFLICT_REFUSAL" if commit.version else "NO_FALSE_CONFLICT"
            verdict.record_check(check, bool(conflicts) != bool(commit.version), conflicts, commit)
        elif commit.state == "refused":
            has_cause = any(
                other.start_time < commit.end_time
                and commit.start_time < other.end_time
                and any(item.table in tables for item in commit.operations)
                for other, tables in definition_changes
            )
            verdict.record_check("NO_FALSE_CONFLICT", has_cause, commit)


def _check_versions(commits: list[Commit], pages: list[Page], verdict: Verdict) -> None:
    calls: list[Commit | Page] = [*commits, *pages]
    responses = sorted((call.end_time, call.version) for call in calls if call.version)
    max_versions = [0, *itertools.accumulate((version for _, version in responses), max)]
    for call in calls:
        summary, fresh_time = call, call.start_time
        if isinstance(call, Page):
            summary, fresh_time = replace(call, results=[]), fresh_time - call.staleness_ms / 1000
            is_allowed = call.staleness_ms <= call.selector.get("max_staleness_ms", 0)
            verdict.record_check("STALENESS", is_allowed, summary)
        known_version = max_versions[bisect.bisect_left(responses, (fresh_time, 0))]
        if isinstance(call, Commit):
            if call.version:
                verdict.record_check("FRESHNESS", call.version > known_version, summary)
        elif call.expected_version is not None:
            verdict.record_check("SELECTED_VERSION", call.version == call.expected_version, summary)
        else:
            min_version = call.selector.get("min_version", known_version)
            verdict.record_check("FRESHNESS", call.version >= min_version, min_version, summary)


def _check_contents(
    operations: dict[int, list[Operation]], pages: list[Page], verdict: Verdict
) -> None:
    pages_by_version = defaultdict(list)
    for page in pages:
        pages_by_version[page.version].append(page)
    use_counts = Counter(
        (item.table.removesuffix("_copy"), item.version)
        for item in itertools.chain.from_iterable(operations.values())
        if item.version
    )
    model = ReferenceModel()
    for version in sorted(
        {*operations, *pages_by_version, *(version for _, version in use_counts)}
    ):
        for operation in operations.get(version, []):
            model.apply_operation(operation)
            if operation.version:
                source = (operation.table.removesuffix("_copy"), operation.version)
                use_counts[source] -= 1
                if not use_counts[source]:
                    model.discard_table(*source)
        for table, source_version in use_counts:
            if source_version == version:
                model.save_table(table, version)
        for page in pages_by_version[version]:
            _check_page(page, model, verdict)


def _check_page(page: Page, model: ReferenceModel, verdict: Verdict) -> None:
    for actual in page.results:
        expected = model.compute_result(page, actual.sql)
        if page.tenant_id is not None:
            check = "ROW_POLICY"
        elif any(f"{{{view}}}" in actual.sql for view in VIEWS):
            check = "VIEW_CONTENTS"
        elif page.expected_version is not None:
            check = "OLD_VERSION_CONTENTS"
        else:
            check = "SNAPSHOT_CONTENTS"
        verdict.record_check(
            check,
            replace(actual, executor=None) == expected,
            replace(page, results=[]),
            f"{actual.sql} (executor={actual.executor})",
            f"actual: {actual.row_count} rows of {actual.column_names}",
            *[row for row in actual.first_rows if row not in expected.first_rows][:3],
            f"expected: {expected.row_count} rows of {expected.column_names}",
            *[row for row in expected.first_rows if row not in actual.first_rows][:3],
        )
