# The error of a view named a hidden table, and policies bind no writer

- Status: fixed for the error; the rest is a stated limit, and breaks no promise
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

The promise of a policy is that a token with claims reads only rows that a policy of their table allows. A copied row is a row of its new table, and is judged by that table's policies. A token with claims cannot write,
only an admin creates a policy, a clone copies none, and a restore keeps the table's own. So no tenant can cause the copy, and a writer publishes only where an admin has granted both the write and the wide policy.

An old version is read with its own columns, and clients such as `psql` show a view through its definition. Hiding either would refuse documented reads. Neither reveals a row that no policy allows.
[Security](../../docs/operations/security.md#row-policies) states these.

## Tests

`TenantTest.namesNoHiddenTableInTheErrorOfAView`, on both ports, with nested views and another dataset. No test can tell a writer's copy from an intended one.

**Cost.** Not measured.
