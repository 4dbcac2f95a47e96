# A column with a table's name captures a subquery's reference to that table

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: If a query writes `dataset.t.column` and also has a column named `t`, a subquery can read that column instead of the table `t`; give the table an alias.

## Symptom

- `SELECT (SELECT a.t.id FROM (SELECT {id: 44} AS t)) FROM a.t` returns 44, where DuckDB returns the ids of `a.t`.
- In `SELECT t, (SELECT t::VARCHAR FROM b.t WHERE b.t.id = a.t.id) FROM a.t, (SELECT 7 AS t)`, the inner `t` is 7, where DuckDB returns the row of `b.t`.

## Cause

`TableReferences` shortens `a.t.id` to `t.id`, which also denotes a field of a struct.
In the second query, [a lone name could denote two tables](bug-duplicate-table-row-reference.md), so neither keeps it, and it binds to the outer column.

## Fix

Both need the names of the columns in each scope, which a template does not have.
Always renaming the table would cure the first, but would change generated column names and expose more statements to the second.

## Failed attempts

None.

## Cost

None.

## Tests

`ShadowedTableTest.prefersAQualifiedTableToAnInnerStruct` and `prefersAnInnerRowToAnOuterColumn` are expected failures. Both forms also showed on a node.
