# A catalog member acknowledges writes that it cannot replay after a full disk

- Ids: history-1
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol and the catalog

## Symptom

The catalog's disks were full for a moment. Five later commits were acknowledged, and a clean restart lost them and reused their versions.

## Cause

The failed write left a partial record in the transaction log. ZooKeeper elected a leader again and appended after that record, at which every replay stops.

## Fix

`FailStopTxnLog` refuses every write after the first failure of any kind, and does not flush its buffer again. The member then fails, and
`lockstep catalog` halts, so the next start runs the guard and begins a new log. [The comparison with the store](old-catalog-drops-commits.md) is a second defence.

## Failed attempts

None.

## Cost

A member whose disk was full needs a restart; a local cluster has no supervisor for that. Speed was not measured.

## Tests

`DiskFailureTest.failsAtTheFirstFailedLogWriteAndRecoversByARestart` failed without the fix. The reproduction holds.
