# MERGE and ON CONFLICT evaluate volatile conditions and CTEs repeatedly

- Ids: transactions-6, leads-3 (the CTE cases)
- Rank: 1
- Status: fixed
- Finder: a pair of independent testers (models), testing DML and the leads of other testers

## Symptom

With `WHEN NOT MATCHED AND random() < 0.5`, 1,000 source rows became 1,006 with 742 distinct ids. A random CTE had other rows in a WHEN condition than in the source.

## Cause

Each WHEN clause was a join of its own, which repeated the earlier conditions. The source and the clauses are two queries, and each had the WITH clause.

## Fix

If a repeated condition has a random function or a subquery, the clauses of its kind are one CASE over one join. Other statements keep a join for each clause, which runs the subqueries of a value only on that clause's rows.
`SharedCtes` stores each CTE that both queries may read, whether or not it is random: a LIMIT without an order can differ too. A random function in an ON condition that several joins would evaluate is refused.

## Failed attempts

None.

## Cost

A stored CTE is computed whole, and its tables count as read without the filters of its readers. Not measured.

## Tests

`SingleEvaluationTest.assignsEachRowOfAMergeToOneClause`, `refusesARandomJoinConditionThatSeveralClausesShare`, `evaluatesTheCteOfAMergeOnce` and `evaluatesTheCteOfAnUpsertOnce` failed without the fix. The reproductions hold.
