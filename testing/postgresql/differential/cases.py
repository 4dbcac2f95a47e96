"""Test cases, and the files of written ones. README.md describes their format."""

import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from differential.session import Parameter, Statement

CASE_DIRECTORY = Path(__file__).parents[1] / "cases"
REFUSAL_PAGE = Path(__file__).parents[1] / "refusals.md"
TIME_ZONES = ("UTC", "America/New_York", "Asia/Kolkata")
STATEMENT_START = re.compile(
    r"(SELECT|WITH|VALUES|TABLE|CREATE|BEGIN|INSERT|UPDATE|DELETE|PIVOT|UNPIVOT)\b"
)


@dataclass(frozen=True)
class Case:
    """Statements that run in order. `subject` is the function, operator or type under test."""

    source: str
    subject: str
    statements: tuple[Statement, ...]
    time_zone: str

    def __str__(self) -> str:
        return " ;; ".join(map(str, self.statements))


def read_lines(path: Path) -> list[str]:
    lines = re.sub(r"\n +", " ", path.read_text()).split("\n")
    return [line for line in lines if line and not line.startswith("--")]


def read_written_cases() -> Iterator[Case]:
    for path in sorted(CASE_DIRECTORY.glob("*.sql")):
        for line in read_lines(path):
            script = line if STATEMENT_START.match(line) else f"SELECT {line}"
            statements = tuple(map(parse_statement, script.split(" ;; ")))
            yield from (Case(path.name, "", statements, zone) for zone in TIME_ZONES)


def read_documented_refusals() -> Iterator[Case]:
    """Yields the example in each table row of REFUSAL_PAGE, in a rolled-back transaction."""
    for row in re.findall(r"^\| (?!Refused \|)(.*) \|$", REFUSAL_PAGE.read_text(), re.MULTILINE):
        script = row.split(" | ")[1].strip("`").replace("\\|", "|")
        statements = tuple(map(Statement, ["BEGIN", *script.split("; ")]))
        yield Case(REFUSAL_PAGE.name, "", statements, "UTC")


def parse_statement(text: str) -> Statement:
    sql, *inputs = text.split(" <<< ")
    if sql.startswith("COPY"):
        return Statement(sql, copy_data="".join(f"{line}\n" for line in inputs))
    sql, _, standard_sql = sql.partition(" === ")
    return Statement(sql, tuple(map(Parameter, inputs)), standard_sql=standard_sql)
