# One I/O error left a store member unable to write, while it reported ready

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the core under faults

## Symptom

One `fdatasync` of a store member returned EIO. A minute later, on a healthy disk, all commits still got `UNAVAILABLE`, and
`/-/ready` answered 200. With three members the first such error showed nowhere, and left new objects with two copies. One on
a second member stopped all commits.

## Cause

RocksDB becomes read-only after a failed write, and resumes by itself only if the disk was full. `Database` failed the
waiting transactions and continued.

## Fix

Any other write error of the index ends `StoreServer.awaitTermination`, and `lockstep store` exits with 1. The restart reopens
the index and catches up. Reopening it in the process would reveal a write that was reported as failed to callers that
had already read its key.

## Failed attempts

None.

## Cost

A member whose disk keeps failing writes no longer serves reads.

## Tests

`IndexFailureTest.terminatesAfterWriteErrorOfIndex`, which fails without the report of the error. With real processes, a supervisor and an
injected EIO, commits failed before the fix and succeed after it, with one member and with three.
