# A diff of an unknown table reports no difference

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients and file readers

## Symptom

`lockstep diff --table` printed `(0 rows)` and exited with 0 for a misspelled name.

## Cause

The name only filtered the list of changed tables.

## Fix

If nothing is listed and the second version lacks the name, the diff fails with `TABLE_NOT_FOUND`. That includes the old name of a renamed table.

## Failed attempts

None.

## Cost

None.

## Tests

`NamedDiffTest.refusesUnknownOrRenamedTable` failed without the fix.
