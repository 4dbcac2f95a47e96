# A deletion that waits for the catalog removes an issuer that is created meanwhile

- Status: open
- Ids: atkcore-4
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the core

## Symptom

A node's catalog connection stalls, and the client of its `issuer delete` times out. The admin repeats the deletion on another node, and creates the issuer again.
When the stall ends, the first request deletes the new issuer, whose JWTs then get 401.

## Cause

`AccessLog.startRebase` takes the deletion's bound from a catalog read, which can return long after the request has arrived.

## Why it is open

No fix was tried. The node cannot tell a creation just before the request from one just after it, and [must delete the former](store-outage-prevents-revocation.md#bugs-in-the-second-fix).
A refusal after a slow read would leave that issuer in force, and break `JwtTest.deletesAnIssuerThatWasCreatedAgainWhileTheNodeWasCutOff`. A request that names the creation would decide it, but changes the API.

## Test

`JwtTest.keepsAnIssuerThatIsCreatedWhileADeletionWaitsForTheCatalog` is expected to fail.
