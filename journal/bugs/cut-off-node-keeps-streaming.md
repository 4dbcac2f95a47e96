# A node without the catalog keeps streaming to a revoked token

- Status: fixed
- Ids: tenants-10
- Rank: 3
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

A node lost the catalog during an Arrow stream, and the token was revoked elsewhere. The client read the remaining 198 MiB 45 s later.

## Cause

A running statement ignored the `UNAVAILABLE` of its token check, and that check could block for long.

## Fix

The watchdog stops a statement with `UNAVAILABLE` once the node has not confirmed its tokens for 30 s. It reads only the age of the state, so it does not wait for the catalog. A statement gets at least 1 s.

## Cost

A catalog outage or a pause of 30 s now also ends running statements and loads, except those of the admin token. New ones were already refused.

## Tests

`RevocationFaultTest.stopsAStatementWhoseTokenTheCatalogDoesNotConfirm`.
