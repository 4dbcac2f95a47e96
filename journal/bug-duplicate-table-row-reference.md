# A whole-row reference misses a table whose name another table has

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: In a statement on two tables of one name that has a `dataset.table.column`, the bare table name as a whole row, as in `to_json(orders)`, fails or reads the outer table's row; give each table an alias.

## Symptom

`SELECT (SELECT t FROM b.t WHERE b.t.id = 7) FROM a.t` returns the rows of `a.t`, where DuckDB returns the row of `b.t`. It did so before
[bug-duplicate-table-name.md](bug-duplicate-table-name.md) was fixed, too. If both tables are named with their datasets, `t` is not found; that could work before.

## Cause

`TableRenamer` gives `b.t` a new alias, and updates only names of two or more parts. Without the schema it cannot tell whether a lone `t` is a column or a row.

## Fix

Rename a table only if its own name, in the scope of a `dataset.table.column`, denotes another item. Or resolve the lone name when the statement is bound.

## Failed attempts

None.

## Cost

None.

## Tests

`DuplicateTableNameTest.bindsAWholeRowToTheInnermostTable` is expected to fail.
