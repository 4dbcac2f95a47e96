# A revoked token could finish an open request at any later time

- Ids: containment-6
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing rights and containment

## Symptom
A client sent a request's headers, waited for its token's revocation, and then sent the body. It queried, committed, and created an admin token.

## Cause
`Dispatcher` authenticated once, before the body, and a client that sends a byte now and then keeps a body open without limit.

## Fix
`Exchange` checks the token again when a JSON body has been parsed, and when the rest of a multipart body has been read.

## Failed attempts
None.

## Cost
One or two lookups in the token cache for each request with a body.

## Tests
`RevokedTokenTest`; two of its three cases failed without the fix, and the statement watchdog caught the third. The reproduction holds.
