# A PostgreSQL RENAME conflicts with CREATE TABLE in any dataset

- Ids: transactions-19
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing transactions
- Known issue: On the PostgreSQL port, a transaction that renames a table or column fails with `40001` if a concurrent commit creates or drops a table in any readable dataset.

## Symptom

A transaction that renames a table or a column fails with `40001` if another commit creates a table in an unrelated dataset.

## Cause

`SessionEnvironment.findDependentView` lists every readable dataset to find views that name the table, and each listing is a read.

## Fix

It needs a `Definition` for the views of all datasets, which is part of the stored change set and must be understood by the sequencer. Not recording the
listings would let a concurrent `CREATE VIEW` pass the check.

## Failed attempts

None.

## Cost

Not fixed.

## Tests

`TransactionTest.renamesDespiteANewTableInAnotherDataset` is expected to fail.
