# A query with a system function ignores quotas

- Status: fixed
- Ids: tenants-6
- Rank: 2
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

A tenant in debt added `version()` to a costly query on the PostgreSQL port. It ran in any number of sessions, and was missing from the query log.

## Cause

Such queries run in an engine session of their own, which had no tenant and passed neither the quota nor the log.

## Fix

`SessionQuery` admits each of them, and each description, by the quota. It charges DuckDB's CPU time, memory and permits to the tenant, and logs the outcome.
They still bypass the query queue, so that `pg_cancel_backend` works on an overloaded node. A result from the catalog cache costs nothing and is not counted.

## Cost

Catalog queries of a tenant over its quota get `53000`, and take room in the query log.

## Tests

`SessionResourceTest.limitsAndLogsAQueryWithASystemFunction`.
