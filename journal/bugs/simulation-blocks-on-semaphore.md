# The simulation hangs at 256 concurrent metadata reads

- Ids: none
- Rank: 3
- Status: fixed
- Finder: a developer (a model), testing old base versions

## Symptom

`OldBaseTest.refusesNewCommitsWhileManyWaitForHistory` once ran for 10 minutes. With slow reads for 12 s instead of 3 s, it stops
at the same event in every run, and uses no CPU. No dump of the original run exists, so this is the only hang that is known to fit it.

## Cause

After the screen's timeout, each of 200 writers checks the history itself. `ConcurrentRangeReader` then waited on a JDK semaphore, which its
comment assumed a simulation never exhausts. The event loop waits for the running task, so the holders of the permits never ran again.
Real nodes were not affected.

## Fix

It waits through the scheduler, with `ConcurrencyLimiter`. No other protocol code waits on a semaphore or a latch.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`OldBaseTest.readsMoreRangesAtOnceThanNodeHasPermits` needs 600 permits. The hang itself was seen in a thread dump of the variant above.
