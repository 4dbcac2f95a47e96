# A view returned the values of another column after ALTER TABLE

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port

## Symptom

`CREATE VIEW v AS SELECT status FROM (SELECT * FROM customers c JOIN orders o ON ...) j`, where both tables have a column `id`. After
`ALTER TABLE customers ADD COLUMN`, `status` had the values of the column before it. The same held for a common table and an aliased join.
Commit `989b95bc` did not have this. It did have a second form: a view over `orders o(a, b, c)` read other columns after `DROP COLUMN`.

## Cause

A subquery with repeated column names gets a list of column aliases, which applies by position. A view stored that list beside an unexpanded star or table name.

## Fix

A view expands every star whose columns are known, also in an aliased join, and names the columns of a table that a list of aliases renames.

## Failed attempts

None.

## Cost

Such a view at first [failed after an unused column was dropped](view-with-alias-fails-after-drop-column.md). A view that `989b95bc` stored keeps its text until it is replaced.

## Tests

`NameResolutionTest.keepsTheColumnsOfAViewOverRepeatedNamesAfterAddColumn` and `neverShiftsTheColumnAliasesOfAViewAfterDropColumn` failed without the fix.
