"""Runs cases on both servers."""

import os
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, replace
from itertools import batched, chain

from differential.cases import CASE_DIRECTORY, TIME_ZONES, Case, read_lines
from differential.comparison import Verdict, compare_responses
from differential.session import SCHEMA, Failure, Parameter, Result, Session, Statement
from differential.values import generate_table_definitions

CASES_PER_CONNECTION = 200
MAX_THREAD_COUNT = 6


@dataclass(frozen=True)
class Outcome:
    """The responses to a case's first statement that did not give the same result, or its last."""

    case: Case
    verdict: Verdict
    expected: Result | Failure
    actual: Result | Failure


@dataclass(frozen=True)
class Runner:
    postgresql_address: str
    lockstep_address: str

    def create_tables(self) -> None:
        for address in (self.postgresql_address, self.lockstep_address):
            with closing(Session(address)) as session:
                for sql in (
                    f"DROP SCHEMA IF EXISTS {SCHEMA} CASCADE",
                    f"CREATE SCHEMA {SCHEMA}",
                    *read_lines(CASE_DIRECTORY.parent / "tables.sql"),
                ):
                    session.fetch_rows(Statement(sql))
                for statement in generate_table_definitions():
                    session.fetch_rows(statement)

    def run_cases(self, cases: list[Case]) -> list[Outcome]:
        batches = chain.from_iterable(
            batched((case for case in cases if case.time_zone == zone), CASES_PER_CONNECTION)
            for zone in TIME_ZONES
        )
        with ThreadPoolExecutor(min(MAX_THREAD_COUNT, 2 * (os.cpu_count() or 1))) as executor:
            return list(chain.from_iterable(executor.map(self._run_batch, batches)))

    def _run_batch(self, cases: tuple[Case, ...]) -> list[Outcome]:
        with (
            closing(Session(self.postgresql_address, cases[0].time_zone)) as postgresql,
            closing(Session(self.lockstep_address, cases[0].time_zone)) as lockstep,
        ):
            return [run_case(case, postgresql, lockstep) for case in cases]


def run_case(case: Case, postgresql: Session, lockstep: Session) -> Outcome:
    table_name = f"scratch_{uuid.uuid4().hex}"
    for template in case.statements:
        statement = replace(template, sql=template.sql.replace("scratch", table_name))
        standard_sql = template.standard_sql.replace("scratch", table_name) or statement.sql
        expected = postgresql.run_statement(
            replace(statement, sql=standard_sql, has_binary_result=False)
        )
        actual = lockstep.run_statement(statement)
        if statement.has_binary_result and isinstance(actual, Result):
            actual = convert_binary_result(actual, postgresql)
        verdict = compare_responses(statement.sql, expected, actual)
        if verdict != Verdict.SAME:
            break
    if case.statements[0].sql == "BEGIN":
        for session in (postgresql, lockstep):
            session.run_statement(Statement("ROLLBACK"))
    return Outcome(case, verdict, expected, actual)


def convert_binary_result(result: Result, postgresql: Session) -> Result | Failure:
    """Has PostgreSQL decode the single binary value of `result`."""
    parameter = Parameter(result.rows[0][0], result.type_oids[0])
    decoded = postgresql.run_statement(Statement("SELECT $1", (parameter,)))
    if isinstance(decoded, Failure):
        return Failure("XX000", f"invalid binary result {parameter}: {decoded.message}")
    return replace(result, rows=decoded.rows)
