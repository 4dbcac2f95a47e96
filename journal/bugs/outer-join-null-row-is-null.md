# A matched row of an outer join whose columns are all NULL becomes a NULL row

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`row_to_json(x)` is NULL instead of an object of nulls, and `count(x)` skips the row.

## Cause

DuckDB has a row of NULL fields where a join has no match, so `Scope.createRowReference` takes every such row
for an unmatched one.

## Fix

A relation whose whole row is read across an outer join gets a hidden column that is true in each row. Stars and the row list the other columns.
A statement with DuckDB's syntax for implicit columns, such as `COLUMNS` or `GROUP BY ALL`, has no hidden columns and keeps the old test.

## Failed attempts

None.

## Cost

One more translation pass for such a statement. Not measured.
Such a row can no longer be selected where `GROUP BY` lists all its columns, [unless its table has a primary key](grouped-row-of-outer-join-refused.md); group by the row.

## Tests

`NameResolutionTest.keepsAMatchedRowWhoseColumnsAreAllNull`, which fails at `9f13285c`, and nine cases of `names.sql`.
