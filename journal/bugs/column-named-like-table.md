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

The table gets a [reserved alias](generated-column-captures-table.md). If a lone name could denote several tables, those of subqueries keep it, so it cannot reach an outer column.

## Failed attempts

The table was at first renamed only if the text of an inner FROM item could define a column of its name, and a stored column with fields was refused.

## Cost

See the fix.

## Tests

`ShadowedTableTest.prefersAQualifiedTableToAnInnerStruct` and `prefersAnInnerRowToAnOuterColumn` were the expected failures.
`ColumnNamedLikeTableTest` compares further forms with DuckDB, including tables with a column of their own name; 11 of its cases failed without the fix.
