# An Iceberg export expedites no delete if one of them affects no large file

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the SQL engine

## Symptom

After an export, the log had `the deletes of table d.s were not expedited` with a `NoSuchElementException`. The table's deletes kept their usual delay, so later exports repeated their rewrites.

## Cause

`PendingDeletes.listAffectedFiles` passed deletes to its caller's filter for data files. The filter of `listExpeditingChanges` reads the entry's file, which a predicate delete lacks.

## Fix

Deletes are skipped before that filter.

## Failed attempts

None.

## Cost

None.

## Tests

`ConvergenceTest.expeditesDeleteBesideOneThatAffectsNoLargeFile` failed without the fix.
