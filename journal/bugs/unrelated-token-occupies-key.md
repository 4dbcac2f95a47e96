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

Outcomes with a scope were built in the commit module, tested through `Committer`, and reverted. Each outcome recorded its token's writable datasets, and was
invisible to a token with none of them. A key's newest record carried its earlier outcomes, so that none expired before a later one. Two datasets then
committed under one key, and a retry replayed its own version. But a lookup names only the key, so a token with rights on both cannot say which it means:

| Variant | Result |
|---|---|
| All outcomes have a scope | A double commit. The writer of `other` was refused under `job#0`. An admin's job on `billing` read that refusal, and committed `job#1`. Its repeat with a token for `billing` found `job#0` absent, and committed again. The admin's lookup of `job#0` also changed from `refused` to `committed`, although both are final. |
| Only commits have a scope | No double commit in that sequence, but any writer still occupies a key by causing a conflict under it. |
| Both | After `other` had committed a key as version 3 and `billing` as version 4, an admin's lookup gave version 3. As `min_version`, that misses the commit to `billing`. |

So the lookup would have to name a dataset, which changes the API. Intents were not reached: a key has one catalog path, which a sequencer of the previous release relies on.

## Cost

None.

## Tests

`SharedNamesTest.commitsUnderAKeyThatAWriterOfAnotherDatasetHasUsed` is expected to fail.
