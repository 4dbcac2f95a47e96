# Secrets travel in clear text until TLS is configured

- Status: open
- Ids: K47
- Rank: 3
- Found by: an independent tester (a model), testing the known issues

## Symptom

Without TLS, tokens and `catalog-secret` cross the network in clear text. A node that is cut off accepts a revoked token for up to 30 s.

## Cause

TLS needs a certificate that clients and peers trust. A node cannot tell a partition from a short failover of the catalog.

## Fix

Neither has one. Only the operator can distribute trust, and a generated certificate that nobody verifies would not stop an interceptor. The default is safe in that a node listens only on loopback.

A cut-off node cannot learn of a revocation. Either it stops after a bounded time, or each request waits for the catalog, and every failover stops all queries.
The bound of 30 s is the promise. [Security](../../docs/operations/security.md#defaults) states both.

## Tests

`AccessLogTest.stopsAcceptingTokensIfItCannotReadAMissedChange` checks the bound, and `TlsTest` the encryption. `TlsTest.encryptsTokensWithoutConfiguration` is expected to fail.
