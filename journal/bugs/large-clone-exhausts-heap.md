# The clone of a large dataset exhausts the heap before it is refused

- Status: fixed
- Ids: core-3
- Rank: 2
- Found by: an independent tester (a model), testing the core

## Symptom

`CREATE SCHEMA ... CLONE` of 402,000 files ended a node with 512 MiB of heap.

## Cause

The limit on a commit's metadata applied only to the finished change set. Until then, the transaction held the decoded entries of all tables twice.

## Fix

The workspace adds up the encoded size of the entries that clones and restores copy, and gives `LIMIT_EXCEEDED` once they pass that limit.

## Failed attempts

None.

## Cost

Each copied entry is encoded once more; not measured. A dataset above the limit still has to be cloned in several commits.

## Tests

`LargeHistoryTest.refusesTheCloneThatPassesTheMetadataLimitBeforeItRunsLaterStatements`.
