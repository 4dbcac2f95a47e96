# A statement that DuckDB runs uses two values of `now()`, and loses rows

- Ids: executor-1
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing SQL answers over HTTP

## Symptom

A time window with `now()` lost rows whenever its query fell back to DuckDB: `min(ts)` was NULL, and a window of 1,000 rows had 909 to 999.

## Cause

The plan that gives a fallback its scan filters read the clock, and the binder of the SQL for DuckDB read it again. The scan was restricted by both values.

## Fix

`QueryContext.now` carries the value. `JavaRun` sets it once, unless the caller has. A `Workspace` has one value for all its statements and stored predicates,
because `INSERT ... now()` followed by `DELETE ... WHERE ts < now()` in one commit deleted the new rows for the same reason.

## Failed attempts

None.

## Cost

None.

## Tests

`StatementClockTest.filtersAFallbackWithOneClockValue` and `SingleEvaluationTest.givesAllStatementsOfACommitOneClockValue` failed without the fix. `executor_two_clock_reads.py` holds.
