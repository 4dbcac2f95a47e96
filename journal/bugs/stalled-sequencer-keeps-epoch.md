# A sequencer whose disk hung stopped all commits for 32 s

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the core under faults

## Symptom

Writes to the data directory of the sequencer's node blocked while clients ran `COPY` on it. The other two nodes committed
nothing for 32 s. In a recorded history, an abandoned intent stayed open for 38 s.

## Cause

The blocked file calls held all carrier threads, so no request handler ran. The heartbeat has a platform thread and the event
loop answers pings, so the node seemed alive. Each probe of a standby then waited for the 15 s timeout of commit requests, and a takeover
needs two failed probes.

## Fix

Probes have their own timeout of 4 s (`SequencerTransport.sendProbe`).

## Failed attempts

None.

## Cost

A sequencer so overloaded that a majority of the standbys gets no answer to two probes in a row is replaced after 8 s instead of 30 s.
The effect under overload was not measured. The stalled node itself answers no client until its disk returns.

## Tests

`StalledSequencerTest.standbyTakesOverBeforeCommitRequestsHaveTimedOutTwice`, which failed without the fix. With real processes
and a frozen file system, the gap between commits fell from 32 s to 11 s.
