# A catalog member deadlocks in its own exit

- Ids: history-2, operator-14
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol and the catalog, and another testing the operator's tools

## Symptom

After a failed snapshot, a member logged `Exiting JVM with code 10`, served nothing, and ignored SIGTERM.

## Cause

ZooKeeper called `System.exit` on the thread of the peer, which the shutdown hook joins.

## Fix

ZooKeeper's exit procedure is `Runtime.halt`. `lockstep catalog` also halts after any other failure of the member.

## Failed attempts

None.

## Cost

None.

## Tests

`DiskFailureTest.exitsAfterAFailedSnapshotAlthoughAShutdownHookClosesTheMember` failed without the fix. Both reproductions hold.
