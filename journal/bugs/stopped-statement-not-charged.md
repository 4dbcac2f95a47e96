# A stopped DuckDB statement is not charged

- Status: fixed
- Ids: tenants-8
- Rank: 3
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

A tenant with `cores=0.02` ran six statements until their timeout of 3 s, and none was refused.

## Cause

Only the last message of a result reported CPU time, and a stopped statement has none.

## Fix

Every part of a result reports the CPU time so far. A wait for DuckDB that ends without a message is charged in full.

## Cost

Eight bytes and one clock read for each part. On saturated cores, the last wait of a stopped statement exceeds its CPU time.

## Tests

`TenantUsageTest.chargesAStatementThatTimesOut`.
