# A writer of one dataset can occupy the idempotency keys of another

- Status: open
- Ids: N22b, K41
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

A commit gets `IDEMPOTENCY_KEY_REUSED`, or waits for an open intent, because a token of another dataset has used its key.
Principals prevent that. It remains among tokens without one, which is the default.

## Cause

The warehouse had one key space, and neither an intent nor an outcome named a token.

## Fix

An admin names a token's principal, which a rotation keeps. `Committer.withPrincipal` prefixes each key with the principal between two U+0000 characters,
and refuses that character in keys. Shared keys have no prefix, so stored outcomes keep their hashes. The sequencer, recovery and the renewal of `key#N` refusals are unchanged.

Designs that derive the namespace were examined on paper, and each lets a retry commit twice or breaks P6:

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

## Why tokens without a principal have no fix

A fix must let the writers of `billing` and of `other` both commit under one key, and a retry after any rotation must replay. Take any design that does the first:

1. Both jobs commit under `batch-7`, as versions 3 and 4, and both lose the answer.
2. One of them restarts with a token for both datasets, or with the admin token. Nothing stored links a token to its predecessor: names are free text.
3. It sends `GET /v1/commits/batch-7`, or `POST /v1/intents`, with which a client's transaction starts. Neither request names a dataset.

The server sees the same history and the same request whichever job has restarted, and must answer 3 to one and 4 to the other.
Either version is wrong for one job, `absent` makes it commit twice, and a refusal is a retry that does not replay.
Today the second writer is refused in step 1, at once and with nothing applied, so that state cannot arise.

Choosing the namespace when a token is created does not avoid this:

| Default principal | Result |
|---|---|
| The token's name | `ingest-2` replaces `ingest`, and its retry commits again. |
| That of the earlier tokens with a common dataset | The admin token has every dataset, so all tokens share its keys, as today. Without that exception, a job that moves from the admin token to its own commits again. |
| None: require `--principal` for a writer | Every script that creates a token fails, and existing tokens still share their keys. |

The missing fact is which tokens belong to one application. Only an admin has it, and a principal is how it is given.

## Cost

A key can no longer contain U+0000. Tokens without a principal still share their keys, because a retry across the upgrade must replay.

## Tests

`PrincipalKeysTest`, and `PrincipalRetryTest` for the PostgreSQL port. `SharedNamesTest.commitsUnderAKeyThatAWriterOfAnotherDatasetHasUsed`, without principals, is expected to fail.
