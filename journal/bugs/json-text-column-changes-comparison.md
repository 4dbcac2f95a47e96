# Beside a column of JSON text, a plain text compared with a number as DOUBLE

- Status: fixed
- Ids: planner-3 (the rest)
- Rank: 3
- Found by: a model, reading the fix of [planner-3](json-text-comparisons.md)

## Symptom

If a subquery or view of the statement returned the result of `->>`, `release = 5` no longer matched the plain text `'5.4'`, which DuckDB rounds to 5.

## Cause

From that operator on, `JsonComparisons` took every text column for JSON text.

## Fix

It traces each column through projections, filters, sorts, groups, windows, joins, set operations and CTEs, in `ColumnTracer`.
The outputs of a recursive CTE or a table function, and the variables of a lambda, still all count as JSON text if one of their inputs is. A comparison with a constant then uses `DOUBLE`, which rounds nothing.

## Failed attempts

None.

## Cost

None.

## Test

`JsonComparisonTest.comparesPlainTextAsDuckDbDoesBesideAColumnOfJsonText` failed without the fix. `tracesEachColumnOfText` and `tracesEachSideOfAJoin` check both kinds of column behind each operator.
