# An aggregate in the INSERT of a MERGE adds a row although every source row matched

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing SQL and storage over HTTP
- Known issue: An aggregate in the `INSERT ... VALUES` of a MERGE is not refused, and inserts one row even if every source row matched.

## Symptom

`WHEN NOT MATCHED THEN INSERT (id) VALUES (max(s.id))` commits a row of NULLs if no source row is unmatched. DuckDB refuses the statement.

## Cause

`MergeExecutor` puts the values into a select list, where an aggregate is valid and returns one row for no input.

## Fix

Refuse an aggregate or a window function in a clause's values.

## Failed attempts

None.

## Cost

None so far.

## Tests

`StatementSyntaxTest.refusesAnAggregateInTheInsertOfAMerge` is expected to fail.
