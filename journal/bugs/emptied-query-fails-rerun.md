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

A write may be empty if a query before it had rows in the earlier run and has none now. Queries are matched by their ordinal; `queryArrow` is not counted. A function that filters its rows away in its own code still needs `allowEmptyWrites`.

## Failed attempts

None.

## Cost

A consumed iterator [goes unnoticed](consumed-iterator-after-read.md) in such a run.

## Tests

`OneShotInputTest.commitsRerunWhoseQueryHasBecomeEmpty` and `test_commits_rerun_that_finds_its_work_done[converted]` failed without the fix. `refusesConsumedIteratorThatEmptiesALaterQuery` is their control.
