# Sequential queries exceed a quota of one statement

- Status: fixed
- Ids: tenants-11
- Rank: 3
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

With `concurrent_statements=1`, about one in 200 forwarded queries of a single client got `quota exceeded`.

## Cause

A replica sent the last batch before it closed the page. A cancelled call, such as the slower one of a hedge, counted until it had stopped, and the refusal of either call failed the page.

## Fix

The replica closes the page first. A cancellation releases the quota at once. A call that a quota refuses is dropped while another is open.

## Cost

None known. A cancellation still reaches a replica asynchronously, so a query that follows a hedged one can find it counted for that moment.

## Tests

`TenantUsageTest.admitsSequentialQueriesUnderAQuotaOfOneStatement`, which depends on timing to fail. It has one replica, so no test covers hedges under a quota.
