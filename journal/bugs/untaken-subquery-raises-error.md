# A correlated subquery raises its errors in a branch that is not taken

- Status: open
- Ids: K54
- Rank: 3
- Finder: an independent tester (a model), testing the PostgreSQL port
- Known issue: On the PostgreSQL port, a correlated subquery in a `CASE` branch or `coalesce` argument that is not taken still raises its errors, such as a division by zero.

## Symptom

`CASE WHEN n <> 0 THEN (SELECT 8 / n) END` fails with a division by zero.

## Cause

DuckDB turns the subquery into a join, which it computes for all rows.

## Fix

The condition of the branch would have to guard the outer references of the subquery. That changes the plan of every
correlated subquery in a `CASE`, and a condition with an aggregate, a window function or a grouped expression cannot move into a subquery. Not attempted.
The manual [lists the error](../../testing/postgresql/refusals.md), with `nullif` as the alternative.

## Failed attempts

None.

## Cost

None.

## Tests

`KnownDifferenceTest.skipsTheSubqueryOfABranchThatIsNotTaken` is expected to fail.
