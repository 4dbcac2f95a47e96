# A node that refuses to run beside 0.1.0 has already locked it out

- Ids: operator-6
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

On an external ZooKeeper without `catalog-secret`, one new node made every request of the running 0.1.0 fail with `NoAuth`. It then waited without naming the cause.

## Cause

Every connection replaced the open ACL, before any check. The check of the format needed an RPC that 0.1.0 does not understand.

## Fix

`Catalog.restrictAccess` is the last step of the start-up checks, and `catalog restore` does not call it. An old node counts as running if its RPC port accepts a connection.

## Failed attempts

None.

## Cost

None.

## Tests

`ZooKeeperCatalogTest.restrictsEveryZnodeOfAnOpenCatalog` now checks that connecting changes no ACL, and
`NodeStartTest.restrictsTheCatalogOnlyOnceNoNodeOfAnotherFormatListens` checks the order and the refusal. Both call the new method, so neither was run without the fix.
