# A write that reads its target's whole row commits beside ADD COLUMN

- Ids: none
- Rank: 3
- Status: fixed
- Found by: an independent tester (a model), testing writes that read

## Symptom

One transaction runs `UPDATE t SET j = to_json(t)::TEXT WHERE k = 1`. Another adds a column to `t` and copies `j` of that row. Both commit, with the result of no serial order.

## Cause

`TableSession.bindSelect` never recorded the schema of the target as read, because an added column is NULL in either order. A whole row or `COLUMNS(*)` shows that column all the same.

## Fix

A statement that reads its target records the target's schema if it, or one of its views, has a whole row, a column pattern, NATURAL or PIVOT.
The PostgreSQL translation lists the fields of a row, so `DmlParser` records the read itself.

## Failed attempts

The first version refused ordinary writes with the alias `v`, because the lambda of `ExactCasts` had a parameter of that name. It is now `_v`.
`Scan.columnNames` does not serve: it also counts `SELECT *` and method calls as reads of every column.

## Cost

Such a statement conflicts with a concurrent ADD COLUMN on its target, even if the whole row is that of another table, or is only a column that has a table's name.

## Tests

Three cases of `DefinitionConflictTest.statementConflictsOnlyWithDefinitionsThatItRead`, and `TransactionTest.refusesAWriteThatReadAWholeRowAfterAnAddedColumn`, failed without the fix. `DefinitionConflictTest.commitsDespiteAnAddedColumnUnlessItReadsTheWholeRow` is the control.
