# A restarted standby cannot vote for 30 s

- Ids: history-9
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol under faults

## Symptom

After both standbys had restarted, a sequencer that was cut off from them was replaced after 12 to 24 s instead of 2 s.

## Cause

A standby adopted the ephemeral slot of its previous session, which then expired. The same gap followed any expired session.

## Fix

It takes the entry over with an update, and refreshes its slot as soon as it has a new session.

## Failed attempts

None.

## Cost

One catalog write for each standby every 30 s.

## Tests

Both methods of `StandbySlotTest` failed without the fix. In the reproduction, the takeover comes after 3.4 s.
