# The error of a view named a hidden table, and policies bind no writer

- Status: fixed for the error; the rest follows from a writer's rights
- Ids: K46
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

## Symptom

A tenant's error for a view named the table or dataset that it could not read. A writer can copy or restore hidden rows into a table with a wider policy.
A tenant sees the columns that an old version had, and the definitions of readable views.

## Cause

The error of a view's source reached the tenant unchanged. A policy filters rows for tokens with claims; writers have none, and read every row of their dataset.

## Fix

Both binders pass an error inside a view through `RelationResolver.translateViewError`. A tenant gets the error of a missing table for the outermost view, which its listings omit too.

None is possible for writers: one that can read a row can insert its values anywhere, and no check can tell those from new values. Give a table a wide policy only if its writers may publish to all tenants.

An old version is read with its own columns, and clients such as `psql` show a view through its definition. Hiding either would refuse documented reads. Neither reveals a row that no policy allows.
[Security](../../docs/security.md#row-policies) states these.

## Tests

`TenantTest.namesNoHiddenTableInTheErrorOfAView`, on both ports, with nested views and another dataset. No test can tell a writer's copy from an intended one.

**Cost.** Not measured.
