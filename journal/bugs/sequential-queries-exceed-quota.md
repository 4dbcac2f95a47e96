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

The replica closes the page first, and a cancellation releases the quota at once. A tenant with `concurrent_statements` gets no call that may be discarded: no hedge, and none before its version is confirmed.
For other quotas, a refused call is dropped while another is open.

## Failed attempts

With hedges kept, 2 of 20,000 queries were still refused. A cancellation reaches a replica asynchronously.

## Cost

Such a tenant waits for a slow replica, and for a frozen one until it is suspected. Its forwarded pages check their version before they run. Not measured.

## Tests

`TenantUsageTest.admitsSequentialQueriesUnderAQuotaOfOneStatement`, which depends on timing to fail. `ForwardingTest.hedgesNoQueryOfATenantWithAStatementQuota`.
