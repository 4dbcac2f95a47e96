# A transaction's own query makes its conditions conflict with other rows

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients

## Symptom

A client's attempt deleted `id % 2 = 0`, and ran a query. A concurrent update of id 1 then gave it `CONFLICT`. Without the query it committed. `LIKE` and `lower` had the same effect.

## Cause

The [stored result](pending-sql-evaluated-again.md) of a pending operation was a change set, whose encoding omits the part of a condition that no filter expresses.

## Fix

`PendingResult` stores those parts too, and restores them for the commit's conflict check.

## Failed attempts

None.

## Cost

A stored result also holds the SQL of its conditions.

## Tests

`PendingSqlTest.conflictsOnlyWithRowsThatMatchAQueriedCondition` failed without the fix.
