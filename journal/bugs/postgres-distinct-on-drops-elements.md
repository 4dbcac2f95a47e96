# DISTINCT ON drops the rows of a set-returning function

- Ids: postgres-18
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

The latest row of each key, with `unnest` in the select list, gave one element for each key.

## Cause

DuckDB expands the set before `DISTINCT ON`. PostgreSQL does so afterwards, unless a key returns a set.

## Fix

The combination is refused, with the advice to call the function in an outer query. A set-returning key still works.

## Failed attempts

None.

## Cost

None.

## Tests

`ValueSemanticsTest.refusesWhatDuckDbWouldComputeDifferently` failed without the fix. `coercions.sql` and `queries.sql` have cases. The reproduction holds.
