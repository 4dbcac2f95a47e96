# A deletion that waits for the catalog removes an issuer that is created meanwhile

- Status: fixed
- Ids: atkcore-4
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the core

## Symptom

A node's catalog connection stalled, and the client of its `issuer delete` timed out. The admin repeated the deletion on another node, and created the issuer again.
When the stall ended, the first request deleted the new issuer, whose JWTs then got 401.

## Cause

`AccessLog.startRebase` took the deletion's bound from a catalog read, which can return long after the request has arrived.

## Fix

After a read of more than 1 s, the deletion affects only the issuer that the node knew when the request arrived. If a later one has that name, the request gets `UNAVAILABLE`, and a repeat deletes it.
The node cannot tell a creation just before the request from one just after it, so it [never acknowledges](store-outage-prevents-revocation.md#bugs-in-the-second-fix) a deletion that leaves either in force.

A request can still delete an issuer that is created within 1 s after it arrives, or while the network delays it. It is then concurrent with that creation, like any request whose outcome is unknown.

## Failed attempts

None. Rejected on paper: comparing creation times, which needs synchronized clocks and a new field.

## Cost

If a node has missed an issuer's creation and then waits over 1 s for the catalog, the admin must repeat the deletion.

## Tests

`JwtTest.keepsAnIssuerThatIsCreatedWhileADeletionWaitsForTheCatalog` was an expected failure. Its node's clock stood still, and now advances during the stall.
`deletesAKnownIssuerAfterALongWaitForTheCatalog` is the control.
