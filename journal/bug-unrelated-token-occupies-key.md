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

One key needs one outcome for each set of writers whose rights are disjoint, in the intents and in the outcome index. A token that can write
several of those sets must then be matched by its request's fingerprint, and a lookup or an intent, which has no request, must be refused.

Simpler designs were examined on paper, and each lets a retry commit twice or breaks P6:

| Design | Flaw |
|---|---|
| A namespace for each token | Rotation is a new token and a revocation, with no link between them, so its retry commits again |
| A namespace from the token's rights | The same, if the rotation changes the rights, or an admin retries |
| A namespace from the request's datasets | Lookups, intents and PostgreSQL transactions have a key before they have datasets, and a rerun that writes another dataset commits again |
| A derived key, used only while another writer has the key | Once that writer's intent is abandoned or its outcome expires, a retry takes the plain key and commits again |

## Failed attempts

None.

## Cost

None.

## Tests

`SharedNamesTest.commitsUnderAKeyThatAWriterOfAnotherDatasetHasUsed` is expected to fail.
