# `FILTER` did not guard the argument of an aggregate

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`sum(price / qty) FILTER (WHERE qty <> 0)` failed with a division by zero, whose message had a Java stack
trace. So did `json_object_agg` on NULL keys that the filter excludes.

## Cause

DuckDB computes the arguments and sort keys for all rows. Its driver appends the stack trace of a failed Java
function to the message.

## Fix

`Call.guardInput` puts each computed input in `CASE WHEN filter`. A volatile filter is not repeated, so its
inputs stay unguarded. `Errors` removes the stack trace. The related error of subqueries is
[open](untaken-subquery-raises-error.md).

## Failed attempts

The guard alone made a sorted `DISTINCT` aggregate fail if its filter had a subquery or a call of `error`,
because DuckDB then cannot match the sort key with the argument. `array_agg(DISTINCT upper(x))` already failed
for that reason. `Call.renderSortedList` now sorts the list of such values; see the cases under "Sort keys".

## Cost

The filter is evaluated again for each computed input; not measured.

## Tests

The cases under "FILTER precedes" in `testing/postgresql/cases/rewrites.sql` differed from PostgreSQL 15
without the fix. `RefusedStatementTest.reportsANumericErrorWithoutAStackTrace` failed too. The tester's
statements now give PostgreSQL's results.
