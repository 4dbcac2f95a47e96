# A whole-row reference misses a table whose name another table has

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`SELECT (SELECT t FROM b.t WHERE b.t.id = 7) FROM a.t` returns the rows of `a.t`, where DuckDB returns the row of `b.t`. It did so before
[duplicate-table-name.md](duplicate-table-name.md) was fixed, too. If both tables are named with their datasets, `t` is not found; that could work before.

## Cause

`TableRenamer` gives `b.t` a new alias, and updates only names of two or more parts. Without the schema it cannot tell whether a lone `t` is a column or a row.

## Fix

If a lone name could denote a renamed table, `TableRenamer` renames every other item of that name instead, so the name binds as in DuckDB, to a column or to the row.
If it could denote two different tables, only [those of subqueries keep the name](column-named-like-table.md). For the others, a column still binds, and a whole row is refused as not found.

## Failed attempts

None.

## Cost

A statement that reads the whole rows of two tables of one name, and also writes `dataset.table.column`, needs aliases.

## Tests

`DuplicateTableNameTest.bindsAWholeRowToTheInnermostTable` and `refusesTheWholeRowsOfTwoTables` failed without the fix.
