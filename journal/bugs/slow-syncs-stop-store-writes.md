# Slow syncs made the writers of one key in a replicated store preempt each other forever

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the core under faults

## Symptom

With syncs of 500 ms on all three store members, 20 writers committed nothing in 45 s. With one member they committed 880 times.
At 200 ms, commits stalled for 7 to 32 s.

## Cause

A node sends each metadata pack twice at once, so two members propose the same key. A proposal takes two syncs, but the backoff
of `ReplicatedShard` started at 1 ms and ended at 200 ms. Each retry preempted the other proposal before its accept.

## Fix

A preempted proposer also waits twice as long as its round took, and at most 3 s.

## Failed attempts

None.

## Cost

The losing copy of a write answers later, by about two rounds. Not measured on fast disks.

## Tests

`ReplicationTest.waitsForDurationOfPreemptedRoundBeforeRetry`, which fails without the fix. With real processes, the writers now
commit 295 times at 500 ms (longest gap 3.0 s), and 624 instead of 237 times at 200 ms.
