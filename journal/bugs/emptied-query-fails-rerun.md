# A rerun is refused although its query explains its empty write

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients and file readers

## Symptom

A function copied the rows of a queue through pandas. Another worker emptied the queue first, and the rerun raised `ValueError`. So did every Java function that wrote the rows of a query.

## Cause

The [check for consumed input](rewrapped-iterator-taken-for-empty.md) exempted only the very table that `snapshot.query` had returned.

## Fix

The refusal is [intended](../ambiguous-input.md), and its message names `allowEmptyWrites`.

## Failed attempts

Permitting an empty write after a query that had become empty [hid consumed iterators](consumed-iterator-after-read.md).

## Cost

One call in such a function.

## Tests

`test_requires_opt_in_for_rerun_that_finds_its_work_done`.

That check of reruns has since been [replaced by a declaration](partly-consumed-iterator-after-read.md).
