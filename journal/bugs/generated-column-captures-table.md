# A generated column with a table's name captures a subquery's reference to that table

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fix of [columns named like a table](column-named-like-table.md)

## Symptom

`SELECT (SELECT a.t.id FROM (SELECT 't' AS k, {id: 44} AS v) PIVOT (first(v) FOR k IN ('t'))) FROM a.t` returns 44, where DuckDB returns the ids of `a.t`. 989b95bc does the same.

## Cause

`TableReferences` shortens `a.t.id` to `t.id` unless `ColumnShadowing.mayDefineColumn` finds the name `t` among the identifiers of an inner FROM item. A generated name is no identifier.

## Fix

`checkShadowedTables` also renames the table if an inner item, or one of its CTEs, generates column names (`ColumnShadowing.mayGenerateColumns`).
`FROM unnest(list)` is exempt, since its column has a fixed name. `TableRenamer.checkShadowing` does not use that test, so `t.id` stays valid in a subquery on `unnest`.

## Failed attempts

None.

## Cost

The check overestimates. If such a subquery writes `a.t.id`, the statement needs an alias to name the outer table as plain `t`, or to read its whole row as `t`.

## Tests

`ColumnNamedLikeTableTest.prefersAQualifiedTableToAGeneratedColumn` was the expected failure. That class compares six further forms with DuckDB, and `ShadowedTableTest` covers a table without its dataset.
