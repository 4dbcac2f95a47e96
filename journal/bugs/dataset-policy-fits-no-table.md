# A dataset policy accepts a misspelled column

- Status: fixed
- Ids: none
- Rank: 3
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

`CREATE POLICY ... ON ALL TABLES IN SCHEMA` succeeded with a column that no table has. Tenants then got `TABLE_NOT_FOUND` for every table.

## Cause

Only the policy of a single table was compared with a schema, because that of a dataset also covers future tables.

## Fix

The condition must fit at least one table, unless the dataset has none.

## Cost

A policy for future tables of a dataset that already has others must follow the first of them. Until then tenants cannot read it, so the order exposes nothing.

## Tests

`TenantTest.refusesADatasetPolicyThatFitsNoTable`.
