# A name binds to the wrong table after `generate_series(...) AS day`

- Ids: executor-5
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing SQL answers over HTTP

## Symptom

`WHERE day IN (SELECT day FROM days)` matched every row in Java, if `days` selected from a series with a parameter, a typed date or `now()`.

## Cause

Such a series is planned as a macro. A function's alias names its column and a macro's does not, so `day` bound to the outer table.

## Fix

The macro is used only if no series has an alias without a column list. The alias `day(day)` is not equivalent: the function's own name also denotes the column.

## Failed attempts

None.

## Cost

Such a statement is planned for each set of values, or runs in DuckDB if the series depends on `now()`. Not measured.

## Tests

`JavaExecutorTest.bindsTheAliasOfASeriesToItsColumn` failed without the fix. `executor_series_alias.py` holds.
