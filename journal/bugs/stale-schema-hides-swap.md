# A cached table id hides a conflict with two renames

- Ids: transactions-5
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing transactions, conflicts and DML

## Symptom

Two tables were swapped, a writer read one, and the swap was undone. Its commit on that base overwrote a row of the other table, instead of `CONFLICT`.

## Cause

`SchemaCache` assumes that ids which are valid before and after the base were valid at it. A second rename brings the table id back.

## Fix

A rename gives the table a new schema id that refuses all earlier writers. Schema ids never return, so the assumption holds. Renaming a table away and back now conflicts, as the manual says.

## Failed attempts

None.

## Cost

No format changes. A commit that renames a table and then uses it conflicts with a concurrent ADD COLUMN, and fails if its node and the sequencer are of different releases.

## Tests

`SchemaCacheTest.refusesABaseAtWhichTheNameBelongedToAnotherTable` failed without the fix. `transactions_stale_schema_misses_table_swap.py` holds.
