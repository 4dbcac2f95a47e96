# A PostgreSQL RENAME conflicts with CREATE TABLE in any dataset

- Ids: transactions-19
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing transactions

## Symptom

A transaction that renames a table or a column fails with `40001` if another commit creates a table in an unrelated dataset.

## Cause

`SessionEnvironment.findDependentView` lists every readable dataset to find views that name the table, and each listing is a read.

## Fix

The rename records one `Definition.ViewSearch`: the views of all datasets whose text has the names of the dataset, the table and the column as
words. Only a change of that set is a conflict, so a concurrent `CREATE VIEW` on the table still is one.

It is stored as a read of the dataset list with one more field. A sequencer of `989b95bc` ignores that field, finds another digest, and refuses
the commit as a conflict. A new kind would have made the change set unreadable for it.

## Failed attempts

None.

## Cost

One new protobuf field. While the sequencer is a node of `989b95bc`, a rename on the PostgreSQL port of an upgraded node fails with `40001`.
A lone statement is repeated for 30 s and then fails with `53000`. Both were seen on a cluster with one node of each version, where a rename over HTTP worked.
The sequencer lists all datasets for each such rename, as it did for an admin's. Not measured.

## Tests

`TransactionTest.renamesDespiteANewTableInAnotherDataset` fails at `9f13285c`. `refusesARenameAfterAConcurrentViewHasNamedTheTable` passes there too, and
guards against a missed conflict. The reproduction holds.
