# A writer of one dataset can occupy the idempotency keys of another

- Ids: N22b
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known issues
- Known issue: All tokens share one space of idempotency keys, so a writer of any dataset can use a predictable key first, and the commit that was meant to have it is refused or delayed.

## Symptom

A commit gets `IDEMPOTENCY_KEY_REUSED`, or waits for an open intent, because a token of another dataset has used its key.

## Cause

The warehouse has one key space, and neither an intent nor an outcome names a token.

## Fix

Hash each key with a namespace that belongs to the token and survives its rotation. That changes tokens and stored outcomes, and needs a
migration.

## Failed attempts

None.

## Cost

None.

## Tests

`SharedNamesTest.commitsUnderAKeyThatAWriterOfAnotherDatasetHasUsed` is expected to fail.
