# A view with an aliased join fails after a column that it does not use is dropped

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port

## Symptom

A query of the view fails with a binder error. PostgreSQL answers it, and so did `989b95bc`, though with the wrong columns for a list of aliases.

## Cause

The view names every column that the alias covers, so that [none shifts](view-columns-shift-after-alter-table.md).

## Fix

`ColumnUsage` records the names, stars and rows that a statement reads, and the view has NULL in the position of each other column. An
unqualified name counts for every alias that has such a column, and syntax such as `COLUMNS` counts for all columns.

An aliased join now also hides its tables from the translator. The whole row of a table with column aliases is refused, since
PostgreSQL gives its fields the stored names. At first this also refused the row of any other relation with the same alias, which
`NameResolutionTest.acceptsTheRowOfAnotherRelationWithTheSameAlias` showed.

## Failed attempts

None.

## Cost

One more translation pass for each level of aliases in `CREATE VIEW`.

## Tests

`NameResolutionTest.keepsAViewOfAnAliasedJoinAfterAnUnusedColumnIsDropped`, `neverShiftsTheColumnAliasesOfAViewAfterDropColumn` and
`refusesTheRowOfATableWithColumnAliases` fail at `9f13285c`. The last section of `names.sql` has further cases.
