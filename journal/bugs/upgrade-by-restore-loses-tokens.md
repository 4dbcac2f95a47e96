# An upgrade by `catalog restore` lost all tokens without a word

- Status: fixed
- Ids: operator-5 (of the round after release 0.3.0)
- Rank: 3
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

The upgrade step for a one-member catalog of release 0.1.0 is a restore. It exited 0, and every issued token got 401.

## Cause

Formats 1 and 2 keep tokens only in the catalog, which that step discards because it may have lost revocations.

## Fix

The step says to issue the tokens again, and so does the command if the store has no access log. They cannot be recovered from the store.

## Failed attempts

None.

## Tests

`CatalogRestoreCommandTest.refusesALiveCatalogAndRestoresALostOne`.

## Cost

None.
