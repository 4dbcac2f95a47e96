# With TLS, a cleanup of the temporary directory ends all access to the catalog

- Status: fixed
- Ids: deployment-1
- Rank: 1
- Found by: an independent tester (a model), testing deployments

## Symptom

After the temporary directory was cleaned and the catalog restarted, no node reconnected. All commits got 503, and `/ready` still answered 200.

## Cause

ZooKeeper's client read its key and its trusted certificate from files for each connection. The key's file was a temporary copy, which each kill also left behind.

## Fix

The client gets an `SSLContext` that is loaded once, as on all other ports. `/ready` fails on a node that cannot read the catalog.

## Tests

`TlsTest.reconnectsWithoutReadingAnyFile` of the catalog server. `refusesServerWhoseCertificateNamesAnotherHost` shows that the new context still checks host names.

## Cost

A changed `tls-trusted-certificate` needs a restart for the catalog too. Each readiness probe reads one catalog replica.
