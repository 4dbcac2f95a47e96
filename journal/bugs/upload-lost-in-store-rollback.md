# A commit was acknowledged although the store had restarted on a copy without its file

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol and the store

## Symptom

A PostgreSQL transaction copied 8 MiB on a node that was not the sequencer. The only member of the bundled store then restarted on a snapshot from before the `COPY`,
which had every acknowledged commit. `COMMIT` succeeded, and the table gave `DATA_CORRUPTED`, in three of three runs.

## Cause

The [write position](store-restarts-on-old-copy.md) refuses only a client that has seen the lost writes. The writer had, but it attached its data pack and made no further
store request. The idle sequencer had not, and stored the commit.

## Fix

On a bundled store of one member, the sequencer lists the attempt's prefix before it orders a commit with files outside an attached pack (`UploadCheck`).
A missing object discards the attempt with `UNAVAILABLE`. The listing also advances the sequencer's write position, so a later rollback refuses its pack.
This covers compactions and recovery too.

## Failed attempts

None.

## Cost

On such a store, one LIST for each commit or compaction that has uploaded objects; not measured. Other stores get no further request.

## Tests

`StoreRollbackTest.discardsAttemptWhoseUploadIsLost` failed without the fix. With real processes, `COMMIT` now gets `58000` and the table stays readable.
After a restart on the store's own directory it commits.
