# A materialized view without keys stores a group of no rows

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), reading the code

## Symptom

With a view `SELECT count(*) FROM t WHERE p`, the query `SELECT 'a', count(*) FROM t WHERE p GROUP BY 1` returned a row although none satisfied `p`.
So did a cross join, and `max` of its other table had a value. No release has this bug.

## Cause

An aggregation without keys returns one row for no input. That row was stored as a file's partial aggregate, and the rewrite assumes that every group has a row.

## Fix

Such a rollup aggregates by a constant key, which is not stored.

## Tests

`MaterializedViewTest.storesNoGroupForAFileWithoutMatchingRows`.
