# A revalidated catalog query could skip the check of rows

- Status: fixed
- Ids: K24
- Rank: 2
- Found by: a model, reading `DefinitionCheck`

## Symptom

None was seen. A commit with a [revalidated catalog query](../postgres-catalog-conflicts.md) could have passed without a check of its rows, if a `CREATE` preceded its validation and a `DROP` followed.

## Cause

`DefinitionCheck` reported no conflict for definitions that do not match the commit's base.

## Fix

Release 0.3.0 reports the conflict, but had no test for it.

## Test

`RecurringDefinitionTest` gives the checker the versions of that interleaving. It fails if `DefinitionCheck` returns no conflict there.

## Cost

None.
