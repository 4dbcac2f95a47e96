# Policies bind no writer, and hide no definition

- Status: open
- Ids: K46
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

A writer can copy or restore hidden rows into a table with a wider policy. A tenant sees the columns that an old version had, the definitions of readable views,
and in the error for a view the name of the table that it could not read.

## Cause

A policy filters rows for tokens with claims. Writers have no claims, and read every row of their dataset.

## Fix

None is possible for writers: one that can read a row can insert its values anywhere, and no check can tell those from new values. Give a table a wide policy only if its writers may publish to all tenants.

An old version is read with its own columns, and clients such as `psql` show a view through its definition. Hiding either would refuse documented reads. Neither reveals a row that no policy allows.
The name in the error could be removed, and has not been. [Security](../../docs/security.md#row-policies) states all of these.

## Tests

`TenantTest.namesNoHiddenTableInTheErrorOfAView` is expected to fail.
