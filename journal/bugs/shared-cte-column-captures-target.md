# A column of a shared CTE captures the name of a MERGE's target

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing SQL over HTTP and storage

## Symptom

`WITH c AS (FROM d.j) MERGE INTO d.t USING c ON ... WHEN MATCHED AND EXISTS (FROM c WHERE c.id = d.t.id) THEN DELETE` deleted
the wrong rows if `d.j` had a JSON column `t`: `d.t.id` read a field of that column. `ON CONFLICT DO UPDATE` did the same.

## Cause

A CTE that both the source and a clause read is stored in a temporary table. That hid its column names from
[the check for captured names](column-named-like-table.md).

## Fix

The target has a [reserved alias](generated-column-captures-table.md), which replaced an explicit column list for the stored CTE.

## Failed attempts

None.

## Cost

One more DuckDB call for each shared CTE. Not measured.

## Tests

`ColumnNamedLikeTableTest.readsTheTargetBesideAColumnOfASharedCte` failed without the fix. The reproduction holds.
