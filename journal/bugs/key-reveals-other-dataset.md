# A key of another dataset gave a writer that commit's outcome

- Ids: containment-8, N22b
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing containment: rights, crashes and hangs

## Symptom

A writer that sent the key and digest of a refused commit got its reason, with a primary key of a table that it cannot read. A writer's
lookup of a key that another dataset's writer had used said `committed`.

## Cause

A replay checked no right. A lookup checked rights only for keys of the form `key#N`.

## Fix

A replayed refusal keeps its reason only if the token can read the dataset that the reason begins with, on both ports. Each lookup by a
token that can write gives `IDEMPOTENCY_KEY_REUSED` if the commit changed tables that it may not write.

## Failed attempts

None.

## Cost

Such a lookup reads the commit's root. A token that writes one dataset can no longer look up the commits of others.

## Tests

`SharedNamesTest.replaysTheReasonOfARefusalOnlyToAReaderOfItsTable` and `doesNotReportTheCommitOfAnotherDatasetToAWriter` failed without the
fixes. The reproduction of the replay holds. That of the occupied key now stops at its lookup, which gets `IDEMPOTENCY_KEY_REUSED`.
