# Beside a column of JSON text, a plain text compares with a number as DOUBLE

- Status: open
- Ids: planner-3 (the rest)
- Rank: 3
- Found by: a model, reading the fix of [planner-3](json-text-comparisons.md)

## Symptom

If a subquery or view of the statement returns the result of `->>`, `release = 5` no longer matches the plain text `'5.4'`, which DuckDB rounds to 5.

## Cause

From that operator on, `JsonComparisons` takes every text column for JSON text. A fix must trace each column through all of DuckDB's operators. It was not attempted.

## Test

`JsonComparisonTest.comparesPlainTextAsDuckDbDoesBesideAColumnOfJsonText`, expected to fail.
