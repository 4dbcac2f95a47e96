# One tenant's unfinished requests take all permits of a node

- Status: fixed
- Ids: tenants-9
- Rank: 3
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

A tenant sent the headers of 4,500 queries and no bodies. Other tenants, and the admin's revocation, got 429.

## Cause

One semaphore admitted the requests of all callers.

## Fix

Authenticated requests of all protocols count toward their tenant. Once half of the permits are taken, a tenant may hold twice what is free, and only admins get the last hundredth.

## Cost

Two updates of a concurrent map for each request. Not measured. One tenant that is no admin has at most about 2,700 requests in progress.

## Tests

`TenantUsageTest.leavesRequestPermitsToOthersWhileATenantSendsNoBodies`.
