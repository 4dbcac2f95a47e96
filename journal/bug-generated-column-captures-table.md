# A generated column with a table's name captures a subquery's reference to that table

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fix of [columns named like a table](bug-column-named-like-table.md)
- Known issue: In a subquery in which `PIVOT`, `COLUMNS` or `unnest` generates a struct or JSON column with the name of an outer table, `dataset.table.column` can read a field of that column; give the table an alias.

## Symptom

`SELECT (SELECT a.t.id FROM (SELECT 't' AS k, {id: 44} AS v) PIVOT (first(v) FOR k IN ('t'))) FROM a.t` returns 44, where DuckDB returns the ids of `a.t`. 989b95bc does the same.

## Cause

`TableReferences` shortens `a.t.id` to `t.id` unless `ColumnShadowing.mayDefineColumn` finds the name `t` among the identifiers of an inner FROM item. A generated name is no identifier.

## Fix

`checkShadowedTables` must also rename the table if an inner item has a node for which `ColumnShadowing.generatesColumnNames` holds.
`TableRenamer.checkShadowing` must not use that test, or it refuses `t.id` in every subquery on `unnest`.

## Failed attempts

None; no fix was tried.

## Cost

None.

## Tests

`ColumnNamedLikeTableTest.prefersAQualifiedTableToAGeneratedColumn` is expected to fail.
