# A 0.1.0 client is told success for rows that are not written

- Ids: N2
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

The Java or Python client of 0.1.0 ran a transaction with 2 rows, and then the same key with 5. It returned `replayed=true`, and the table had 2 rows.

## Cause

Those clients return as soon as a lookup says `committed`, so the node never sees the rows. The clients of the next release send the same lookup, but then compare, so refusing all unmarked lookups would break them.

## Fix

The outcome tells which client committed: only later ones ask for a comparison, and an implied one has its own fingerprint tag. For a `key#N` without an explicit comparison, `UncheckedReplays`
refuses the intent of an unmarked Java client. An unmarked Python client gets the state without the version, which makes it send its commit; that replays or fails by its rows. Current clients send a `User-Agent`.

A 0.1.0 client still takes a key for a replay if a later client committed it, or, for Python, if it was committed while [a node of the previous release ran](implied-fingerprint-in-mixed-cluster.md), until that outcome expires. That [stays open](old-client-replays-newer-commit.md).

## Failed attempts

None.

## Cost

An honest retry of the 0.1.0 Java client now fails with `IDEMPOTENCY_KEY_REUSED`, and names the version. So does that of the Python client, with `INVALID_REQUEST`, if its rows depend on what it has already written.
`bin/test-upgrade` asserted the unchecked replays, and now asserts these errors. The previous Python client's `find_outcome` has no version for a `key#N` that a plain `commit` used.
An unmarked lookup of a committed `key#N` makes one more call to the sequencer.

## Tests

`RunKeyTest.makesUnmarkedClientSendItsRowsUnlessItComparesThem` and `refusesIntentOfUnmarkedClientUnlessTheCommitHasADigest` failed without the fix. The reproduction holds. [A refusal](old-client-replays-newer-commit.md) has since replaced this fix and its tests.
