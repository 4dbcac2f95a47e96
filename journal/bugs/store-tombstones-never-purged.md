# The replicated store never purges its tombstones

- Ids: N20
- Rank: 3
- Status: open
- Finder: the developers, in the design of the store's replication
- Known issue: A replicated bundled store keeps an index entry for every key that was ever deleted, so its index grows without bound, and listings and a member's catch-up become slower as cleanup deletes objects.

## Symptom

After every object is deleted and all members have caught up, each replica still has one index entry for each key.
Listings and catch-up read through those entries. No answer is wrong.

## Cause

A delete replaces the version of its key with a tombstone, and nothing removes a register from a replicated shard.

## Fix

A purge needs a replicated watermark, below which a key that the peers lack counts as deleted. Without one, a member
that restarts on an older disk would bring the object back; see store-replication.md. That changes the protocol and the
disk format. It was not attempted, because each of these must hold, and an error in any deletes a live object or revives one:

- The watermark is a ballot, and every replica refuses lower ones, also in a copy that was in flight.
- It rises only once all three replicas hold every register below it, and never reaches a disk before its catch-up has ended.
- A write that is retried after a purge no longer finds its parent id, by which `WriteProposal` applies it only once.
- No member of an earlier release may join afterwards.

## Failed attempts

None.

## Cost

None so far.

## Tests

`TombstonePurgeTest.purgesTombstonesThatAllReplicasHold` is expected to fail.
