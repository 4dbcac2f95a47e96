# Two rare forms of a join compare all pairs of rows

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: A join that DuckDB runs compares all pairs of rows, and can time out, if the branches of its `OR` spell the key both with and without its table, or if it is a CTE without a condition that two readers filter; write the key once, in the join.

## Symptom

The rest of [bug-unsimplified-join-condition.md](bug-unsimplified-join-condition.md). Neither gives a wrong answer.

## Cause

`ImpliedJoinKeys` compares names before they are bound, and `k` need not be `a.k`. `cte_filter_pusher` is off.

## Fix

It needs bound names, or a DuckDB whose optimizer keeps results.

## Failed attempts

None.

## Cost

None.

## Tests

`JoinPlanTest.hashesAJoinWhoseKeyHasTwoSpellings` is expected to fail. The CTE has no test.
