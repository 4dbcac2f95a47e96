# A long retention period delayed the rewrite of deleted rows for days, even after it was shortened

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the core's rules of time

## Symptom

A node started under a period of 30 days. After `retention set 20s`, a deleted row of a small file was still stored 400 s later.
A node that started under the short period rewrote it in 8 s.

## Cause

`CompactionScheduler` derived the maximum age of deletes and packed files from the period at its start: a twelfth, here 2.5 days.

## Fix

It uses the current period, and at most the default one.

## Failed attempts

None.

## Cost

Under a period above one hour, small files are rewritten as often as under the default, and the replaced files stay for the period. Not measured.

## Tests

`CompactionSchedulerTest.appliesDeleteInTimeAfterStartUnderLongPeriod`, which fails without the fix for a long and a shortened period.
With real processes, the row is now rewritten after 12 s.
