# A dataset-qualified column reads an inner relation that has hidden columns

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the SQL engine

## Symptom

On the PostgreSQL port, `SELECT (SELECT d.o.id + round(q / 2) FROM (SELECT id, a / n AS q FROM d.o WHERE id = 1) o) FROM d.o` read the inner `id` for `d.o.id`.
A wrong dataset was accepted too. No release had this bug.

## Cause

A table with a [match marker](outer-join-null-row-is-null.md) becomes a subquery, so `Scope.resolvePath` removed the dataset from its columns. It did so for any relation of that name with hidden columns.

## Fix

It removes the dataset only if the relation is a table of that dataset, without an alias.

## Failed attempts

None.

## Cost

Markers are requested by name. So if an inner relation needs one, `d.t.column` for an outer table of the same name is refused; an alias avoids that. `989b95bc` answered such a statement.

## Tests

`NameResolutionTest.readsTheOuterTableBesideASubqueryWithItsNameAndAScale` and `neverReadsAnInnerRelationForTheDatasetOfAnOuterTable` failed without the fix. `resolvesTheDatasetOfATableWithAMatchMarker` is their control.
