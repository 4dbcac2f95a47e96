# A stall of the machine or the catalog deposed a healthy sequencer

- Ids: none
- Rank: 2
- Status: fixed
- Finder: a developer (a model), looking for the cause of rare stalls of 2 s in runs without a fault

## Symptom

One of four runs at the reference load had a commit p99 of 1,812 ms instead of 95, with 149 retries. Its logs were not kept, so it is not certain that this bug caused it.
In simulated time, 20 pauses of all nodes for 1.5 s caused 7 failovers, and 20 stalls of the catalog's writes caused 12.

## Cause

A standby took over as soon as it had seen no new heartbeat for 1 s. Its polls are stale reads, which succeed while the catalog's log stalls, and time in which
the standby itself was paused counted too. When the stall ended, its takeover raced with the delayed heartbeat.

## Fix

A standby that suspects the sequencer first completes a linearizable read, which waits for the catalog's writes, and then waits 350 ms for a heartbeat. That time is part of the timeout.
It starts again if the standby was paused. For the hot standby, each pack also counts as a heartbeat.

## Failed attempts

None.

## Cost

A failover during a stall of the catalog ends 350 ms later.

## Tests

`HotStandbyTest.keepsEpochThroughPausesOfTheWholeMachine` and `keepsEpochThroughStallsOfCatalogWrites` failed without the fix.
