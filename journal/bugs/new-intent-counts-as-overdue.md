# A failover discards attempts that were just being opened

- Ids: none
- Rank: 3
- Status: fixed
- Finder: a developer, in a run of 200 writers on saturated cores

## Symptom

After a takeover, 36 live writers got `UNAVAILABLE`, "the attempt was discarded", although their attempts were younger than the 23 s after which recovery discards one.

## Cause

Until its catalog write returned, an intent's lease counted from the origin of the monotonic clock. If the ages were stored in that
interval, the next sequencer took the attempt for overdue. This was found by reading; the run was not repeated with the same timing.

## Fix

The lease counts from the creation of the intent.

## Failed attempts

None.

## Cost

None.

## Tests

`OpenIntentTest.countsLeaseAgeFromCreationWhileIntentIsBeingWritten` failed without the fix.
