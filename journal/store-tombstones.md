# Store tombstones

**Problem.** A replicated store kept a tombstone for every deleted key. Cleanup deletes nearly every object that is written, so the index grew with uptime, and listings and catch-up read all of it.
A tombstone does three jobs: it outvotes the object on an old disk, it holds the promise that refuses a late accept, and it tells a retried write that it was applied.

| Option | Verdict |
|---|---|
| Remove a tombstone after a grace period | A disk that is older than the period revives the object, and safety would depend on clocks |
| Remove it once all three replicas hold it | Correct for acceptors that never forget; a member here may restart on any earlier disk |
| Erase a disk that is older than the last purge | A member that missed one message would copy the whole store |
| **Two watermarks per shard, and a comparison at catch-up** | Chosen, and the only one built |

A shard's first replica runs a pass, with a round above all of its tombstones:

1. Every replica stores that round as its `min_round`, a promise for all keys. No state below it changes afterwards, not even by repair.
2. It scans all replicas. A key on which they differ below the round is accepted again above it.
3. Every replica stores the round as its `purged_round`, and removes its tombstones below it.

A restart fences the other replicas, and steps 2 and 3 fail in a new session. So no watermark rises during a catch-up.

A disk with a `purged_round` has every live version below it. A restarted replica with a lower one removes the versions below that round which such a peer lacks,
ignores those of a peer whose disk is old too, and adopts the watermarks last. It starts again if a peer's `purged_round` changes meanwhile.
A write whose first proposal is below the `purged_round` ends with an unknown outcome, because its successor may be gone.

**Found while designing.**

- One watermark is not enough. The promise must be durable before the scan, and the claim that a disk is complete only after it.
- Replicas remove tombstones at different times, and a listing writes back any key on which two differ. Scans therefore hide tombstones below the watermark.
- Ballots start at the wall clock. One member with a fast clock raises `min_round`, which would preempt every write of the others once, so coordinators remember it.

Neither the time of a pass nor its gain for listings was measured.
