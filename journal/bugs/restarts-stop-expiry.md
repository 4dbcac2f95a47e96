# With a long retention period, restarts kept every version forever

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the core with advanced clocks

## Symptom

With a period of 30 days and a node that restarted every two days, the version before a `DROP TABLE` was still readable after 100 days.
Nothing was erased.

## Cause

A generation of the retention record closes after a twelfth of the period, here 2.5 days. Only the rotating process knew its age, so
each restart began at zero. Checkpoints waited for the same time, and the orphan scan for half a period, also from the start of the process.

## Fix

Every five minutes, the rotator stores the open generation's age in its `duration`, which was zero, and a new process continues from it. Concurrent
rotators keep the greater value, so no time counts twice. Earlier releases treat the value as a lower bound too, or reset it.
Checkpoints and the orphan scan use the intervals of the default period if the period is longer.

## Failed attempts

None.

## Cost

With a period above one hour: one catalog write every five minutes, and as many checkpoints and listings as with the default. Not measured.
Time during which no collector runs still does not count, nor do up to five minutes before each restart.

## Tests

`RetentionTest.expiresVersionAfterLongPeriodAlthoughNodeRestartsDaily`, which fails without the fix, and `countsTimeOnceWhenSeveralNodesRotate`.
With real processes and clock jumps of two days, the version now expires after 56 days with or without restarts.
