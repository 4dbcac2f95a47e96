# A paused node applied an old `retention set` after a later one

- Status: fixed
- Ids: operator-2 (of the round after release 0.3.0)
- Rank: 2
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

The CLI moved on from a paused node, and exited 0. The operator set another period. The node resumed and applied the first, so versions expired. `backup schedule` and `backup unschedule` did the same.

## Cause

The CLI repeated these requests as if they were idempotent.

## Fix

It sends each once, to a node that has just answered, and reports `OUTCOME_UNKNOWN` without an answer, as for tags and tokens. Such a request can still take effect later.

## Failed attempts

None.

## Tests

`CommandEffectsTest.retentionSetKeepsThePeriodThatAnotherClientSetAfterIt` and `backupUnscheduleIsSentOnce`.

## Cost

One more request for each command, which can now fail with `OUTCOME_UNKNOWN`.
