"""Decides which outcomes fail the test, and reports them."""

from collections import Counter
from pathlib import Path

from differential.cases import REFUSAL_PAGE
from differential.comparison import Verdict
from differential.runner import Outcome
from differential.session import Failure, Result, get_type_name

MAX_PRINTED_FAILURES = 20
MAX_RESPONSE_LENGTH = 400
FAULTS = {
    Verdict.DIFFERENT_VALUE,
    Verdict.DIFFERENT_NAME,
    Verdict.DIFFERENT_SCALE,
    Verdict.MISSING_ERROR,
    Verdict.INTERNAL_ERROR,
}
REQUIRED_VERDICTS = {
    "coercions.sql": Verdict.SAME,
    "dashboards.sql": Verdict.SAME,
    "extensions.sql": Verdict.SAME,
    "names.sql": Verdict.SAME,
    "transactions.sql": Verdict.SAME,
    "quotients.sql": Verdict.SAME,
    "rewrites.sql": Verdict.SAME,
    "errors.sql": Verdict.SAME_ERROR,
    REFUSAL_PAGE.name: Verdict.REFUSED,
}


def is_failure(outcome: Outcome) -> bool:
    required_verdict = REQUIRED_VERDICTS.get(outcome.case.source, outcome.verdict)
    return outcome.verdict in FAULTS or outcome.verdict != required_verdict


def find_absent_names(outcomes: list[Outcome]) -> set[str]:
    """Returns the functions and operators for which Lockstep has answered no call."""
    answered = {outcome.case.subject for outcome in outcomes if isinstance(outcome.actual, Result)}
    return {outcome.case.subject for outcome in outcomes} - answered


def describe_response(response: Result | Failure) -> str:
    if isinstance(response, Failure):
        return f"{response.sql_state} {response.message}"
    columns = zip(response.column_names, map(get_type_name, response.type_oids), strict=True)
    rows = (
        b"|".join(b"NULL" if value is None else value for value in row) for row in response.rows
    )
    text = b"; ".join(rows).decode(errors="replace") if response.rows else response.row_count
    return f"[{', '.join(map(':'.join, columns))}] {text}"


def describe_outcomes(outcomes: list[Outcome]) -> list[str]:
    """Returns one line for each distinct case, whatever its time zone."""
    lines = {
        str(outcome.case): "\t".join(
            [
                f"{outcome.verdict.value}: {outcome.case.source} {outcome.case.subject}",
                f"{outcome.case} -- {outcome.case.time_zone}",
                f"expected {describe_response(outcome.expected)[:MAX_RESPONSE_LENGTH]}",
                f"actual {describe_response(outcome.actual)[:MAX_RESPONSE_LENGTH]}",
            ]
        ).replace("\n", "\\n")
        for outcome in reversed(outcomes)
    }
    return sorted(lines.values())


def print_summary(title: str, outcomes: list[Outcome]) -> None:
    counts = Counter(outcome.verdict for outcome in outcomes)
    valid_count = sum(isinstance(outcome.expected, Result) for outcome in outcomes)
    refused_share = counts[Verdict.REFUSED] / max(1, valid_count)
    print(f"{title}: {len(outcomes)} cases; {refused_share:.1%} of {valid_count} valid are refused")
    print("  " + ", ".join(f"{verdict.value}: {count}" for verdict, count in counts.most_common()))


def write_report(outcomes: list[Outcome], absent_names: set[str], output_directory: Path) -> int:
    """Prints a summary, writes the details to files, and returns the number of failures."""
    compared = [outcome for outcome in outcomes if outcome.case.subject not in absent_names]
    failures = describe_outcomes(list(filter(is_failure, outcomes)))
    files = {"failures": failures, "absent": sorted(absent_names)}
    for verdict in (Verdict.REFUSED, Verdict.OTHER_ERROR, Verdict.EXTENSION):
        matching = [outcome for outcome in compared if outcome.verdict == verdict]
        files[verdict.name.lower()] = describe_outcomes(matching)
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, lines in files.items():
        (output_directory / f"{name}.tsv").write_text("".join(f"{line}\n" for line in lines))
    for line in failures[:MAX_PRINTED_FAILURES]:
        print(line.replace("\t", "\n    "))
    written = [outcome for outcome in compared if outcome.case.source.endswith(".sql")]
    print_summary("Written", written)
    print_summary("Generated", [outcome for outcome in compared if outcome.case.subject])
    print(f"{len(absent_names)} functions and operators are always refused, and not counted above")
    print(f"{len(failures)} failures; see {output_directory}")
    return len(failures)
