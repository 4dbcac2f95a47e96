# A matched row of an outer join whose columns are all NULL becomes a NULL row

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the PostgreSQL port
- Known issue: On the PostgreSQL port, a whole row of an outer join, as in `row_to_json(x)` or `count(x)`, is NULL if it has matched but all its columns are NULL.

## Symptom

`row_to_json(x)` is NULL instead of an object of nulls, and `count(x)` skips the row.

## Cause

DuckDB has a row of NULL fields where a join has no match, so `Scope.createRowReference` takes every such row
for an unmatched one.

## Fix

The relation needs a marker column that neither a star nor the row itself shows. Not attempted, for lack of
time.

## Failed attempts

None.

## Cost

None.

## Tests

`KnownDifferenceTest.keepsAMatchedRowWhoseColumnsAreAllNull` is expected to fail.
