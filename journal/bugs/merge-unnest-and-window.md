# MERGE accepts unnest and window functions in its values

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`WHEN NOT MATCHED THEN INSERT (id) VALUES (unnest([98, 99]))` is accepted, although a clause changes one row for each source row. So is a window function.

## Cause

`MergeExecutor` puts the values into a select list, where both are valid.

## Fix

`MergeExecutor` refuses both outside a subquery.

## Failed attempts

None.

## Cost

Such a statement must call them in its source.

## Tests

`StatementSyntaxTest.refusesUnnestAndWindowFunctionsInTheValuesOfAMerge` failed without the fix. `acceptsUnnestAndWindowFunctionsInASubqueryOfAMerge` is its control.
