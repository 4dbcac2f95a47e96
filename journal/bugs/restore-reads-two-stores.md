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

`catalog restore` and `catalog set-store-endpoints` write a probe through one endpoint, and ask every other endpoint for it directly, with retries.
They refuse if one lacks it or does not respond. A node asks in the same way, but starts after 5 s without the endpoints that have not responded.

## Failed attempts

The first fix sent ordinary HEADs, and assumed that they rotate over the endpoints. A hedge let the probe's writer respond in place of a slow endpoint, and one 503
kept an endpoint out of the rotation. The restore then chose the backup, with 0 of 30 rows. `RestoreConfigTest` failed so under CPU load, and was taken for flaky.

## Cost

With several endpoints, one PUT, one DELETE and one HEAD per endpoint. A store member that is down must be removed from the config of these two commands.

## Tests

`RestoreConfigTest.refusesEndpointsOfTwoStores`, and `EndpointVerificationTest` for slow and failing endpoints.
