# MERGE drops or repeats source rows if ON reads a sample or a random view

- Ids: none
- Rank: 2
- Status: fixed
- Found by: an independent tester (a model), testing writes that read

## Symptom

With `ON t.k = s.k AND s.k IN (SELECT k FROM v)`, where the view `v` calls `random()`, a quarter of the source rows were neither updated nor inserted, and a quarter were both. So it was with `TABLESAMPLE`, and with a random `NOT MATERIALIZED` CTE.

## Cause

Each kind of match is a join of its own, which evaluates ON again. The guard against a random ON looked only at its tokens.

## Fix

If ON has a subquery, `MergeExecutor` binds the join alone, and asks whether it or a view has a random function or a sample. If so, it stores the CTEs that ON reads, and refuses the statement if the join is still random.

## Failed attempts

None. The session's `hasVolatileValue` does not serve: it also covers the source, and `lockstep_version()`, which is a constant of the statement.

## Cost

One more binding for a MERGE with several clauses and a subquery in ON. A sample with a seed is refused too; move it to a CTE.

## Tests

`SingleEvaluationTest.refusesARandomSubqueryInAJoinConditionThatSeveralClausesShare` and `appliesEachSourceRowOnceIfTheJoinConditionReadsACte` failed without the fix.
