# Nested views that compare a subquery with a long decimal expand exponentially

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

Each view that compares a subquery on the next view with a constant of 20 or more fractional digits multiplies the statement by four, or by nine with BETWEEN. No limit counted the copies. Heap exhaustion was not reproduced on a node.

## Cause

`LongDecimals` repeats the operand after `StatementBinder` has counted each view once.

## Fix

`StatementBinder.reserveRepeatedRelations` counts each further copy towards `MAX_RELATION_COUNT` and `MAX_EXPANSION_LENGTH`, and reserves its heap.

## Failed attempts

None.

## Cost

Beyond these limits, such a statement or view gets `LIMIT_EXCEEDED`. Each copy is rendered once more; not measured.

## Tests

`RepeatedViewTest.countsEachCopyOfAViewTowardsTheRelationLimit` failed without the fix: a view of 2,660 relations was accepted.
