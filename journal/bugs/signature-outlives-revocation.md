# A signed read outlives its token's revocation

- Status: fixed
- Ids: known-7, K42
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

An Iceberg reader had a node sign the read of a data file. It fetched the file 35 s after its token was revoked, and could have for 15 minutes.

## Cause

A signature in headers has no expiry. A store accepts it while its date is within 15 minutes of the store's clock.

## Fix

A read is signed with a date 14 minutes and 35 s in the past, so it lasts 25 s. The date follows the store's clock, as the node knows it from responses. Clients are told not to cache signatures.

The signature of an upload keeps 15 minutes, because a part can wait long for a connection. It only creates a staged object, which a revoked token can neither read nor commit.

## Cost

A reader needs a signature for each request, where Spark reused one for 30 s. Not measured. A request that waits 25 s after its signing gets `RequestTimeTooSkewed`, and must be signed again.
A node that is cut off can sign for up to 30 s, so its last signature ends after 55 s. A store that accepts more skew extends signatures by as much. This ran only on the bundled store.

## Tests

`SignedRequestTest.endsAReadSignatureWithinTheTimeOfARevocation`.
