# The stored message of a refusal keeps a deleted key while the warehouse is idle

- Status: open
- Ids: history-3
- Rank: 3
- Found by: an independent tester (a model), testing erasure

## Symptom

A `CONFLICT` names the changed key. The table is truncated, and no commit follows. After 8 days the store still has the key, and a lookup of the idempotency key returns it.

## Cause

Outcomes are sealed and expire only while a commit writes a pack, and their clock counts only the time under a sequencer. An idle warehouse writes no pack.

## Fix

None yet. A replay must give the same message, so the key has to be stored. Maintenance would have to commit while a refusal is stored, until it has expired, and then rewrite the checkpoint.
That needs the outcome manifest to tell whether it holds a refusal, since an idle warehouse otherwise writes nothing.

## Tests

`ErasureTest.erasesMessageOfRefusalInIdleWarehouse` is expected to fail.
