# `dataset.table.column` skips an inner table that is named without its dataset

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

With the default dataset `a`, `SELECT id FROM a.t WHERE parent IN (SELECT a.t.id FROM t)` read `a.t.id` from the outer table, and so lost rows. DuckDB reads the inner one.

## Cause

A template serves every default dataset, so `TableReferences` takes `t` and `a.t` for different tables.

## Fix

If an unqualified table lies between such a column and its qualified table, rendering refuses the statement for that default dataset, and asks for aliases.
With any other default dataset, the column is correlated as before.

## Failed attempts

None.

## Cost

One more pass over the syntax tree, once for each shape; not measured.

## Tests

`ShadowedTableTest.refusesAQualifiedColumnOfAnInnerTableWithoutItsDataset` failed without the fix. `acceptsBothSpellingsIfTheQualifiedTableIsInnermost` is its control.
