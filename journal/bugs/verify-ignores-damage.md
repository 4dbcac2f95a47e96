# A long `verify` exited 0 on a damaged warehouse

- Ids: operator-1
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
A `verify` that outlasted the retention period reported no problem, while a query got `DATA_CORRUPTED`.

## Cause
A failed check was dropped unless the newest version known to need the object was still retained. For every live object
that was the version at the start, which nothing held. An object that a tag shared with a newer, expiring version was dropped too.

## Fix
`Verifier` holds a lease on the version at its start, and fails with `VERSION_EXPIRED` if that version expires all the same.
It tracks the span of versions that need each object, and drops a failure only if the whole span has expired. That is cleanup's own rule.

## Failed attempts
Holding every retained version was rejected before it was built: each run would renew them all, so hourly runs would prevent any expiry.

## Cost
The objects of one version stay for the duration of a run, and for one period after a long one.

## Tests
`LongVerificationTest`; two of its three tests failed without the fix. The reproduction holds.
