# A field of an inner column is read from a renamed outer table

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fix of [generated columns](generated-column-captures-table.md)

## Symptom

If `a.u` has a JSON column `t`, then `SELECT (SELECT t.id FROM a.u), (SELECT a.t.id) FROM a.t` returned the ids of `a.t` twice. DuckDB reads the field.
A method call such as `t.id.abs()` had the same fault, and its column name showed the reserved alias. No release has the first case.

## Cause

The binder decides a `ShortName` by whether it binds as written. Column pruning ran after the renaming, saw no name `t`, and omitted that column, so the name never bound.
A method call was renamed without becoming a `ShortName`.

## Fix

Scans keep the columns that a `ShortName` may denote, and a method call becomes one. Both statements are then refused as ambiguous.

## Tests

`ShadowedTableTest`.
