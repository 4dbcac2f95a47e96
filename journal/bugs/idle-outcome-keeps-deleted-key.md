# The stored message of a refusal kept a deleted key while the warehouse was idle

- Status: fixed
- Ids: history-3
- Rank: 3
- Found by: an independent tester (a model), testing erasure

## Symptom

A `CONFLICT` names the changed key. The table is truncated, and no commit follows. After 8 days the store still had the key, and a lookup of the idempotency key returned it.

## Cause

Outcomes are sealed and expire only while a commit writes a pack. An idle warehouse writes no pack.

## Fix

The outcome manifest records the last run that has a refusal. Until that run has expired, and once more, `ErasureSchedule` starts an erasure every 12 hours.
Its commits seal and expire the outcomes, and the last one rewrites the checkpoint. A manifest of an earlier release lacks the field, and counts as having a refusal.

## Failed attempts

Erasing while any outcome is stored needed no new field, but the warehouse never came to rest: maintenance commits have outcomes too.

## Cost

An idle warehouse commits twice a day for up to three days after a refusal, also one of a compaction. Its other outcomes then expire too, after at least 25 hours.
The timer starts again with each maintenance process.

## Tests

`ErasureTest.erasesMessageOfRefusalInIdleWarehouse`, which also checks that the commits stop.
