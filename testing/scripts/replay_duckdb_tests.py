#!/usr/bin/env python3
"""Replays DuckDB's ordinary SQL tests on a cluster, and prints each query whose rows differ.

The expected rows are DuckDB's own, so the tests of a later release show the defects of this one.
A file is replayed until a statement that changes data is refused. Each file gets its own dataset.
"""

import argparse
import json
import math
import re
import uuid
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

DIRECTORIES = """
    optimizer issues/general sql/aggregate sql/binder sql/cast sql/conjunction sql/cte sql/delete
    sql/filter sql/function sql/insert sql/join sql/json sql/limit sql/merge sql/optimizer sql/order
    sql/parser sql/pivot sql/projection sql/select sql/setops sql/subquery sql/topn sql/types
    sql/update sql/window
""".split()  # noqa: SIM905
UNUSUAL_TEST = re.compile(r"fuzz|crash|secur|segfault|sanitizer|asan\b|corrupt|malicious", re.I)
SUPPORTED_DIRECTIVE = re.compile(r"require (icu|json|parquet|no_|skip_|64|vector|not)|hash-thr")
SETTING = re.compile(r"(pragma|set|reset|analyze|checkpoint|force|vacuum)\b", re.I)
RESULT_SETTING = re.compile(
    r"time ?zone|calendar|default_|division|ieee|casting|scalar_sub|regex|schema|search_path|legacy"
    r"|syntax|variable|compatib|identifier|order_by_non|seed",
    re.I,
)
CHANGE = r"(insert\s+(or \w+ )?into|update\s.*\sset|delete\s+from|merge\s+into)\b"
QUERY = re.compile(rf"(?!.*\b{CHANGE})[(\s]*(select|with|from|values|(un)?pivot)\b", re.I | re.S)
# Each statement commits by itself, and a ROLLBACK ends the replay.
IGNORED = re.compile(
    r"begin|commit|(explain(?! \(?analyze)|describe|show|summarize|prepare)\b", re.I
)
CREATION = re.compile(
    r"\s*create\s+(?:or replace )?(?:table|view)\s+(?:if not exists )?(\w+)", re.I
)
MAX_ITERATION_COUNT = 3


@dataclass
class Record:
    header: str
    sql: str
    expected_lines: list[str]


@dataclass
class Outcome:
    counts: Counter[str] = field(default_factory=Counter)
    reports: list[str] = field(default_factory=list)


def expand_loops(lines: list[str]) -> Iterator[str]:
    """Ends at a loop that is too long to run whole, since later results can depend on it."""
    index = 0
    while index < len(lines):
        keyword, *words = lines[index].split() or [""]
        index += 1
        if keyword not in ("loop", "foreach"):
            yield lines[index - 1]
            continue
        start, depth = index, 1
        while depth and index < len(lines):
            depth += lines[index].startswith(("loop ", "foreach "))
            depth -= lines[index].startswith("endloop")
            index += 1
        name, *values = words
        if keyword == "loop":
            bounds = [int(value) for value in values if value.isdigit()]
            if len(bounds) != 2 or bounds[1] - bounds[0] > MAX_ITERATION_COUNT:
                yield "halt"
                return
            values = [str(value) for value in range(*bounds)]
        for value in values[:MAX_ITERATION_COUNT]:
            pattern = re.compile(r"\$?\{" + re.escape(name) + "}")
            body = [
                pattern.sub(value.replace("\\", r"\\"), line) for line in lines[start : index - 1]
            ]
            yield from expand_loops([*body, ""])
        if len(values) > MAX_ITERATION_COUNT:
            yield "halt"


def read_records(text: str) -> Iterator[Record]:
    lines = [line for line in text.splitlines() if not line.startswith("#")]
    for block in re.split(r"\n{2,}", "\n".join(expand_loops(lines)).strip()):
        header, _, body = block.partition("\n")
        sql, _, expected = body.partition("\n----")
        # Several connections test DuckDB's own transactions.
        if re.match(r"(statement|query) .*\b(con|tx|updater)\w*\b", header):
            return
        if header.startswith(("statement", "query")):
            yield Record(header, sql.strip().rstrip(";"), expected.splitlines()[1:])
        elif not SUPPORTED_DIRECTIVE.match(header):
            return


def matches_value(value: object, expected: str) -> bool:
    if expected.startswith(("<REGEX>", "<!REGEX>")):
        return True
    if value is None or isinstance(value, bool):
        spellings = {None: ("null",), True: ("1", "true"), False: ("0", "false")}
        return expected.lower() in spellings[value]
    text = str(value).replace("\0", r"\0") or "(empty)"
    if normalize_text(text) == normalize_text(expected):
        return True
    try:
        return math.isclose(float(text), float(expected), rel_tol=1e-4, abs_tol=1e-6)
    except ValueError:
        return False


def normalize_text(text: str) -> str:
    text = re.sub(r"(\d\d)T(\d\d:)", r"\1 \2", text.strip().lower().replace("t", "T"))
    return re.sub(r"(?<=\d)(z|\+00)$|iniTy$", "", text)


def matches_rows(rows: list[list[object]], record: Record) -> bool:
    """Ignores the order of rows unless the statement ends with ORDER BY."""
    values = [
        value for line in record.expected_lines for value in re.split("\t+", line.strip("\t"))
    ]
    width = len(rows[0]) if rows else 1
    if len(values) != len(rows) * width:
        return False
    remaining = [values[start : start + width] for start in range(0, len(values), width)]
    is_ordered = "sort" not in record.header and re.search(r"(?i)order by[^()]*$", record.sql)
    for row in rows:
        candidates = remaining[:1] if is_ordered else remaining
        match = next((other for other in candidates if all(map(matches_value, row, other))), None)
        if match is None:
            return False
        remaining.remove(match)
    return True


class FileReplay:
    def __init__(self, cluster: Any, path: Path) -> None:
        url = next(process["url"] for process in cluster["processes"] if process["role"] == "node")
        self.connection = HTTPConnection(urlsplit(url).netloc, timeout=120)
        self.token = cluster["token"]
        self.path = path
        self.dataset = "replay_" + uuid.uuid4().hex[:8]
        self.relations: set[str] = set()
        self.outcome = Outcome()

    def send_request(self, path: str, body: object) -> Any:
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/json",
            "Idempotency-Key": str(uuid.uuid4()),
        }
        self.connection.request("POST", path, json.dumps(body), headers)
        return json.load(self.connection.getresponse())

    def send_query(self, sql: str) -> Any:
        return self.send_request(
            "/v1/query", {"sql": sql, "dataset": self.dataset, "timeout_ms": 10_000}
        )

    def commit_statement(self, sql: str) -> bool:
        """A commit has no default dataset, so this qualifies the names that the file created."""
        sql = re.sub(r"(?i)\btemp(orary)? (?=table|view)", "", sql)
        if creation := CREATION.match(sql):
            self.relations.add(creation[1])
        for name in self.relations - set(re.findall(r"(?i)(?:with|,) (\w+) as \(", sql)):
            sql = re.sub(
                rf"(?i)\b(from|join|into|update|table|view|using|exists)\s+{name}\b(?!\.)",
                rf"\1 {self.dataset}.{name}",
                sql,
            )
        response = self.send_request("/v1/commits", {"operations": [{"op": "sql", "sql": sql}]})
        if "error" in response:
            self.record_result("stopped_file", Record("", sql, []), response["error"]["message"])
        return "error" not in response

    def check_query(self, record: Record) -> None:
        response = self.send_query(record.sql)
        if "error" in response:
            self.record_result(response["error"]["code"], record, response["error"]["message"])
            return
        result = response["results"][0]
        if not matches_rows(result["rows"], record):
            # The tests have DuckDB's text of each value, which JSON lacks for nested types.
            texts = self.send_query(f"SELECT COLUMNS(*)::VARCHAR FROM ({record.sql}\n)")
            has_text = any(
                re.search(r"\[|\(\D|TUPLE|INTERVAL|BLOB|JSON|TIME|VARIANT|DATE", column["type"])
                for column in result["columns"]
            )
            if not has_text or "error" in texts or not self.matches_texts(texts, record):
                self.record_result("different", record, f"{result['stats']} {result['rows']}")
                return
        self.outcome.counts["equal"] += 1

    @staticmethod
    def matches_texts(response: Any, record: Record) -> bool:
        booleans = {"true": True, "false": False}
        rows = response["results"][0]["rows"]
        return matches_rows([[booleans.get(text, text) for text in row] for row in rows], record)

    def record_result(self, kind: str, record: Record, actual: str) -> None:
        self.outcome.counts[kind] += 1
        report = {
            "kind": kind,
            "file": str(self.path),
            "sql": record.sql,
            "expected": record.expected_lines[:40],
            "actual": actual[:2000],
        }
        self.outcome.reports.append(json.dumps(report))

    def replay_records(self, records: list[Record]) -> Outcome:
        self.commit_statement(f"CREATE SCHEMA {self.dataset}")
        for record in records:
            if SETTING.match(record.sql):
                if RESULT_SETTING.search(record.sql.partition("\n")[0]):
                    break
            elif re.match("statement (error|maybe)", record.header) or IGNORED.match(record.sql):
                continue
            elif not QUERY.match(record.sql):
                if not all(map(self.commit_statement, re.split(r";\s*\n", record.sql))):
                    break
            elif record.expected_lines and "values hashing" not in record.expected_lines[0]:
                self.check_query(record)
        self.commit_statement(f"DROP SCHEMA {self.dataset} CASCADE")
        self.connection.close()
        return self.outcome


def replay_file(cluster: Any, path: Path) -> Outcome:
    text = path.read_text(errors="replace")
    if UNUSUAL_TEST.search(f"{path.parent.name}/{path.name}\n{text}"):
        return Outcome()
    records = list(read_records(text))
    if not any(record.expected_lines and QUERY.match(record.sql) for record in records):
        return Outcome()
    return FileReplay(cluster, path).replay_records(records)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a running local cluster")
    parser.add_argument("tests", type=Path, help="the directory `test` of DuckDB's repository")
    parser.add_argument("directories", nargs="*", default=DIRECTORIES)
    options = parser.parse_args()
    cluster = json.loads((options.dir / "cluster.json").read_text())
    paths = [
        path
        for directory in options.directories
        for path in sorted((options.tests / directory).rglob("*.test"))
    ]
    counts: Counter[str] = Counter()
    with ThreadPoolExecutor(max_workers=3) as executor:
        for outcome in executor.map(lambda path: replay_file(cluster, path), paths):
            counts += outcome.counts
            for report in outcome.reports:
                print(report, flush=True)
    print(json.dumps({"kind": "totals", **counts}))


if __name__ == "__main__":
    main()
