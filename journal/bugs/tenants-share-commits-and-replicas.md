# Commits are not shared out by tenant, and a quota applies once for each replica

- Status: open
- Ids: K61
- Rank: 3
- Found by: the developers, from the design

## Symptom

1. A tenant's commits, with the queries inside them, count against neither its share nor its quota.
2. A tenant whose dataset has several replicas gets its quota on each.
3. A flood raises the other tenants' p99; see [fair shares](../fair-shares.md).
4. A table that gains 1,000 entries a second refuses writes while its compactor fails over.

## Cause

1. Only the query path attributes time to a tenant.
2. One budget needs a round trip for each query, or gossip whose lag exceeds a burst; see [quotas](../quotas.md).
3. Tenants share cores, the event loops and the collector's pauses.
4. The limit of 2,048 entries is reached in 2 s, and a dead compactor is noticed after 3 s.

## Fix

None. The first is fixable. The second and third are limits of sharing nodes without coordination for each query.

## Failed attempts

For the fourth, [a limit that follows the rate of writes](../compaction-throttles.md#a-backlog-in-seconds) broke the bound on a query's files.

## Tests

`CommitShareTest.refusesTheCommitOfATenantThatHasUsedItsCores` is expected to fail. The third and fourth need sustained load, and the second is the documented behavior; they have no test.
