# An intent stays open as long as a store outage lasts

- Ids: history-5, N26
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol under faults

## Symptom

A dead writer's intent was listed for 50 s, until the store returned. A slow clock on the next sequencer also postponed recovery.

## Cause

Recovery discarded only intents that no batch held, and a new term ran none before its first pack was stored. The time between terms
came from the new sequencer's own clock.

## Fix

`OverdueMarker` marks such an intent as discarded in the catalog, during a term or its start. The new revision makes the pending swap
fail, so the attempt never commits. The next term deletes the record after its first pack. Deleting it at once would let the orphan
scan remove files that a catalog restore still needs, if it adopted the old term's pack. Lease ages use the cluster's time.

[A catalog outage](../lease-downtime.md#why-a-catalog-outage-is-a-limit) still postpones recovery.

## Failed attempts

None.

## Cost

A commit that waits for the store until 23 s after its writer has given up is now discarded instead of committed late, and the term
restarts when the store returns. `open_intent_count` includes marked records. The record has a new optional field.

## Tests

`FailoverTest.discardsSubmittedAttemptOfDeadNodeDuringStoreOutage` and `expiresLeaseAfterOutageAlthoughOneClockIsBehind` failed without the
fix. `keepsEpochAndDiscardsClientAttemptDuringStoreOutage` expected the late commit; it now expects the discard, and one commit after a resend.
In the reproduction, the intent is open for 23 s.
