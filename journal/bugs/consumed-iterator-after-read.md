# A rerun that has read can commit without the rows of a consumed iterator

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients and file readers

## Symptom

A function ran a query, deleted all rows, and appended each batch of an iterator that was opened outside it. After a conflict, the rerun committed only the delete.

## Cause

The [check for consumed input](rewrapped-iterator-taken-for-empty.md) let a run omit a write if it had read, and let a write be empty if a query had become empty. Both manuals say to open the input in each run.

## Fix

The client sees the same calls from a function that finds its work done, so it [refuses both](../ambiguous-input.md). Deletes and SQL statements count as writes too.

## Failed attempts

None.

## Cost

A function that can find its work done must call `allowEmptyWrites` or `allow_empty_writes`.

## Tests

`OneShotInputTest.neverOmitsWritesOfAConsumedIteratorAfterARead`, `refusesRerunThatOmitsAStatement` and `test_refuses_rerun_that_omits_a_write`.

That check of reruns has since been [replaced by a declaration](partly-consumed-iterator-after-read.md).
