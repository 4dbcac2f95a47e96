# Deleted rows could stay for two weeks, where the limits promised seven days

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the manual for contradictions

## Symptom

`limits.md` promised that deleted rows leave within 7 days. The rewrite only started by then, and a keyed table could wait a second time.

## Cause

The longest delay of one rewrite was the whole promised time.

## Fix

The longest delay is 3 days, so two of them and the expiry of older versions fit in a week.

## Failed attempts

None.

## Cost

A table with more than 8 GiB under continuing deletes is rewritten every 3 days instead of up to every 7. Not measured.

## Tests

`ConvergenceTest.erasesReplacedRowWithinThreeDaysAndThenStops` failed without the fix.
