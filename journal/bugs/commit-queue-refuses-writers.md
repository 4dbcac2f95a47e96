# The commit queue refuses writers that the node serves within a second

- Status: fixed
- Ids: none; a regression of a255c63e, in no release
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of outages

## Symptom

200 writers that waited for their responses appended ten rows each to a node with four cores. 750 of 8,481 commits got 429, as did some of a quiet dataset. Release 0.3.0 answered all within 0.9 s.

## Cause

From the code: [the queue](cold-cluster-starves-pages.md#commits) counted commits that waited for the sequencer or the store against 16 per core, so the other writers formed a backlog.
Group commit releases writers in waves. `WaitQueue` took that for growth, and refused what would wait 50 ms.

## Fix

Each commit gets a thread at once, as in 0.3.0. It is refused only if that thread has not started within 3 s. The tester's script then got no 429 on two cores.

## Failed attempts

None.

## Cost

Only the limit on requests bounds the commits in progress, as in 0.3.0. The load of the cold cluster was not repeated.

## Test

`RequestQueueTest`, which replaces the tests of the bound, and `CarrierBacklogTest.refusesACommitWhoseConnectionWaitsForACarrier`.
