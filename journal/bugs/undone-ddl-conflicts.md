# After rolled-back DDL, a transaction conflicts with itself

- Ids: postgres-17, transactions-10
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port, and transactions

## Symptom

After `SAVEPOINT`, `ALTER TABLE`, a read of that table and `ROLLBACK TO`, every `COMMIT` failed with `40001`.

## Cause

`ReadTracker` kept the name and schema of a table's first read, and mapped them back only through changes that still existed.

## Fix

When an alteration or a rename is undone, the reads of its table move to the name and schema before it, and cover all rows.

## Failed attempts

None.

## Cost

Any concurrent change of that table is then a conflict, as documented for rolled-back writes.

## Tests

`SavepointTest.conflictsOnlyWithOthersAfterUndoneDdl` failed without the fix. Both reproductions hold.
