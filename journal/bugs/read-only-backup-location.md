# A read-only backup location with several endpoints could not be restored

- Status: fixed
- Ids: retest-backup-4
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of backup and restore

## Symptom

`backup restore` failed on a PUT under `probes/` if the key was read-only or the store was full. `backup list` and `backup verify` opened the location in the same way.

## Cause

The [comparison of the endpoints](backup-endpoints-of-two-stores.md) always wrote a probe.

## Fix

If the probe cannot be written, these three commands require the last index object at every endpoint instead. Each revision of the index deletes its predecessor, so an outdated copy has another key.

## Failed attempts

None.

## Tests

`EndpointVerificationTest.verifiesReadOnlyEndpointsWithoutDeletingTheComparedObject` and `refusesReadOnlyEndpointThatLacksTheLastObject` use the new method, so they cannot run without the fix.

## Cost

Without write access, an outdated copy passes if the deletion of its revision failed at the original, and a backup that completes during the comparison causes a refusal until the command is run again. A full store is first retried until the timeout. Not measured.
