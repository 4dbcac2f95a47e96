# An endpoint list with a store and its backup spread committed files over both

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the store's identity

## Symptom

A node listed its store and a backup in `store-endpoints`, and started while the backup was down. Once the backup was up, 4 of 8
acknowledged commits had their files only there, and gave `DATA_CORRUPTED` on other nodes.

## Cause

The client took all endpoints for one store, and the start-up checks reached only those that happened to answer.

## Fix

A node with several endpoints stores one new object through exactly one of them. `EndpointVerifier` lets another endpoint take requests only
after it has found that object. A mismatch during the start ends the node; a later one is logged, and the endpoint stays unused.
Files that clients stage need no such check, because the node lists them before it commits.

## Failed attempts

None.

## Cost

With several endpoints, one PUT, one DELETE and about two HEADs per endpoint at each start. The PUT is not hedged: with the first endpoint frozen,
one restart took 19 s, and about 8 s with another one frozen. A node that stops before
all endpoints have answered leaves one byte under `probes/`.

## Tests

`MixedEndpointsTest.sendsNoWriteToOtherStoreThatWasUnreachableAtVerification`, which fails without the fix, and
`usesMemberThatWasUnreachableAtVerificationAndDeletesProbe`. With real processes, commits were lost in two of two runs before the fix, and are kept after it.
