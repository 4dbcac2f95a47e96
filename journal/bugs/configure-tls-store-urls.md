# `cluster configure` writes `http` URLs for a store with TLS

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients and file readers

## Symptom

With `tls-certificate` on the `store` lines, `members`, `advertised-url` and `store-endpoints` had `http` URLs, with which a store refuses to start.

## Cause

Only the URLs of nodes in `cluster.json` followed the certificate.

## Fix

`ProcessSpec` records whether its process uses TLS, and every URL comes from it.

## Failed attempts

None.

## Cost

None.

## Tests

`ClusterConfigureCommandTest.addressesStoreWithCertificateByHttps` failed without the fix.
