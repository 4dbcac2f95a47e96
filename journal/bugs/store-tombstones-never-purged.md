# The replicated store never purged its tombstones

- Ids: N20
- Rank: 3
- Status: fixed
- Finder: the developers, in the design of the store's replication

## Symptom

After every object is deleted and all members have caught up, each replica still has one index entry for each key.
Listings and catch-up read through those entries. No answer is wrong.

## Cause

A delete replaces the version of its key with a tombstone, and nothing removes a register from a replicated shard.

## Fix

Replicas agree on a watermark and remove the tombstones below it; see [store tombstones](../store-tombstones.md).

## Failed attempts

None.

## Cost

A scan of each replica's index, at most once a minute and for at most 5% of the time. After the first purge, a member of an earlier release cannot join.

## Tests

`TombstonePurgeTest`.
