# A view with an aliased join fails after a column that it does not use is dropped

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port
- Known issue: On the PostgreSQL port, a view over `(a JOIN b ON ...) j` or `a t(x, y)` fails after `DROP COLUMN` of a column that the alias covers, even if the view does not use it; create the view again.

## Symptom

A query of the view fails with a binder error. PostgreSQL answers it, and so did `989b95bc`, though with the wrong columns for a list of aliases.

## Cause

The view names every column that the alias covers, so that [none shifts](bug-view-columns-shift-after-alter-table.md).

## Fix

The translator would have to list only the columns that the rest of the view uses. Not attempted.

## Failed attempts

None.

## Cost

None.

## Tests

`NameResolutionTest.keepsAViewOfAnAliasedJoinAfterAnUnusedColumnIsDropped` is expected to fail.
