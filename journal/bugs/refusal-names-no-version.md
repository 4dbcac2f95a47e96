# A refusal names no version if DDL commits during its conflict check

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing DDL that races with DML

## Symptom

A table was dropped while a node checked the rows of a commit with a numeric base. The refusal said only "d.t was dropped or renamed",
in 20 of 60 such races.

## Cause

Only the writer can search for the version of the DDL. The sequencer asked for that search only if the commit had not been validated yet, to avoid a loop.

## Fix

The sequencer remembers the first version that refused the attempt, and asks until the writer has validated that version.

## Failed attempts

None.

## Cost

One more round of validation for such a refusal.

## Tests

Both cases of `CommitterTest.asksCheckerOnceAboutDropDuringValidation` failed without the fix.
