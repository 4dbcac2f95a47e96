# A column with a table's name captures a subquery's reference to that table

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

- `SELECT (SELECT a.t.id FROM (SELECT {id: 44} AS t)) FROM a.t` returns 44, where DuckDB returns the ids of `a.t`.
- In `SELECT t, (SELECT t::VARCHAR FROM b.t WHERE b.t.id = a.t.id) FROM a.t, (SELECT 7 AS t)`, the inner `t` is 7, where DuckDB returns the row of `b.t`.

## Cause

`TableReferences` shortens `a.t.id` to `t.id`, which also denotes a field of a struct.
In the second query, [a lone name could denote two tables](duplicate-table-row-reference.md), so neither keeps it, and it binds to the outer column.

## Fix

- `ColumnShadowing` finds the column names that the text of an inner FROM item, or of its CTEs, may define. If one is the name of the outer table, that table is renamed.
- The columns of tables and views are known only when binding. There, `Scan.checkShadowing` refuses a column of that name if its type has fields, such as a struct or JSON.
- If a lone name could denote several tables, those of subqueries keep it, so it cannot reach an outer column.
- `TableRenamer` refuses a qualifier that an inner name could capture before or after renaming. A lambda parameter with the table's name is refused too.

## Failed attempts

None.

## Cost

The refused statements need an alias. The checks overestimate: a subquery that only mentions a column `t` cannot also write `t.id` for a renamed outer table, nor read its whole row.
A generated column name shows the new alias of a renamed table. Compile time was not measured.

## Tests

`ShadowedTableTest.prefersAQualifiedTableToAnInnerStruct` and `prefersAnInnerRowToAnOuterColumn` were the expected failures.
`ColumnNamedLikeTableTest` compares further forms with DuckDB, including tables with a column of their own name; 11 of its cases failed without the fix.
A [generated column](generated-column-captures-table.md) has a separate fix.
