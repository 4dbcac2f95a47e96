# `catalog restore` took the endpoints of a store and its backup for one store

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

The restore's config listed a store and its older backup. Eleven of twelve runs failed with a misleading error. One, with three of four endpoints on the backup,
reported success without the last 30 commits. It also left its marker in the original, whose own restore was then refused for two histories.

## Cause

Only nodes compared their endpoints, so the restore's requests rotated over both stores.

## Fix

The command calls `verifyEndpoints` before it reads anything.

## Failed attempts

None.

## Cost

With several endpoints, one PUT, one DELETE and about two HEADs per endpoint.

## Tests

`RestoreConfigTest.refusesEndpointsOfTwoStores`, which fails without the fix.
