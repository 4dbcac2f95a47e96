# A statement on two tables of one name reads the wrong table's columns

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing SQL and storage over HTTP

## Symptom

`DELETE FROM prod.orders USING staging.orders WHERE prod.orders.customer = staging.orders.customer`
deleted the rows that had the staging table's keys. The same `UPDATE ... FROM` copied every unassigned column from the
staging table. In a subquery on `staging.orders`, `orders.id` read the outer `prod.orders`, so a DELETE removed all rows.
Queries were wrong in the same way, and `* EXCLUDE (prod.orders.x)` removed the other table's column.

## Cause

A table reaches DuckDB as a subquery, which has an alias but no dataset. If two tables had one name, `TableReferences`
renamed the first that a `dataset.table.column` mentioned, and updated only references of that form. Each `table.column`,
including those that `ChangeQuery` generates for the target's key and unassigned columns, then bound to the other table.

## Fix

All such tables are renamed, and `TableRenamer` resolves each `table.column`, `table.*` and EXCLUDE or RENAME entry in its scope.
A name that two items of one FROM share is refused as ambiguous, as in DuckDB. An UPDATE or DELETE with other tables names its
target with the dataset. Whole-row references are not resolved: see [duplicate-table-row-reference.md](duplicate-table-row-reference.md).

## Failed attempts

None.

## Cost

One more pass over the syntax tree of such a statement, once for each shape; not measured.

## Tests

`DuplicateTableNameTest` compares with plain DuckDB. Without the fix, 17 of its first 22 cases failed.
