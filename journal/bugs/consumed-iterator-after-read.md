# A rerun that has read can commit without the rows of a consumed iterator

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of the clients and file readers
- Known issue: If a Java or Python transaction function reads from the cluster and also consumes an iterator that was opened outside it, a rerun after a conflict can commit without those rows; open the input inside the function.

## Symptom

A function ran a query, deleted all rows, and appended each batch of an iterator that was opened outside it. After a conflict, the rerun committed only the delete.

## Cause

The [check for consumed input](rewrapped-iterator-taken-for-empty.md) lets a run omit a write if it has read, and lets a write be empty if a query has become empty. Both manuals say to open the input in each run.

## Fix

The client sees the same calls from a function that finds its work done, so no check can pass one and refuse the other. Refusing both would need `allowEmptyWrites` in every such function.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`OneShotInputTest.neverOmitsWritesOfAConsumedIteratorAfterARead` is expected to fail.
