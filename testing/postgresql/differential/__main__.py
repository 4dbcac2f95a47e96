"""Compares the PostgreSQL port of a Lockstep cluster with a PostgreSQL server."""

import argparse
import re
import sys
from collections.abc import Iterable
from contextlib import ExitStack, closing
from pathlib import Path

from differential.cases import Case, read_documented_refusals, read_written_cases
from differential.generator import Generator
from differential.report import find_absent_names, write_report
from differential.runner import Outcome, Runner
from differential.servers import read_nodes, start_lockstep, start_postgresql
from differential.session import Session

OUTPUT_DIRECTORY = Path(__file__).parents[1] / "target"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bin/test-postgresql", description=__doc__)
    parser.add_argument("--postgresql-bin", type=Path, required=True, help="directory of initdb")
    parser.add_argument("--cluster", type=Path, help="absolute directory of a running test cluster")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=1, help="repetitions of the generator")
    parser.add_argument("--filter", default="", help="regular expression for 'SOURCE SUBJECT SQL'")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    with ExitStack() as stack:
        runner = Runner(
            stack.enter_context(start_postgresql(arguments.postgresql_bin)),
            read_nodes(arguments.cluster or stack.enter_context(start_lockstep(1)))[0].uri,
        )

        def run_selected(cases: Iterable[Case]) -> list[Outcome]:
            return runner.run_cases(
                [
                    case
                    for case in dict.fromkeys(cases)
                    if re.search(arguments.filter, f"{case.source} {case.subject} {case}")
                ]
            )

        runner.create_tables()
        session = stack.enter_context(closing(Session(runner.postgresql_address)))
        generator = Generator(session, arguments.seed)
        rounds = range(arguments.rounds)
        outcomes = run_selected(case for _ in rounds for case in generator.generate_calls())
        absent_names = find_absent_names(outcomes)
        outcomes += run_selected(case for _ in rounds for case in generator.generate_inputs())
        outcomes += run_selected(
            case for _ in rounds for case in generator.generate_nested_calls(absent_names)
        )
        outcomes += run_selected(read_written_cases())
        outcomes += run_selected(read_documented_refusals())
    return 1 if write_report(outcomes, absent_names, OUTPUT_DIRECTORY) else 0


sys.exit(main())
