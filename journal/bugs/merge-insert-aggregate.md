# An aggregate in the INSERT of a MERGE adds a row although every source row matched

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing SQL and storage over HTTP

## Symptom

`WHEN NOT MATCHED THEN INSERT (id) VALUES (max(s.id))` commits a row of NULLs if no source row is unmatched. DuckDB refuses the statement.

## Cause

`MergeExecutor` puts the values into a select list, where an aggregate is valid and returns one row for no input.

## Fix

The select list of an INSERT clause also reads a column of the source, so DuckDB refuses an aggregate beside it, as it already did in an UPDATE clause. [Window functions](merge-unnest-and-window.md) are refused separately.

## Failed attempts

None.

## Cost

None.

## Tests

`StatementSyntaxTest.refusesAnAggregateInTheInsertOfAMerge` failed without the fix. `acceptsAnAggregateInASubqueryOfAMerge` is its control.
