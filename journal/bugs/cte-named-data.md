# CREATE TABLE AS refuses a query that starts with a CTE named data

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing SQL and storage over HTTP

## Symptom

`CREATE TABLE d.t AS WITH data AS (...) SELECT ...` got `INVALID_SQL`: "expected a query but found WITH".

## Cause

`DdlParser` ended the query at the first `WITH DATA`, which it took for the closing clause.

## Fix

A `WITH` at the start of the query belongs to the query.

## Failed attempts

None.

## Cost

None.

## Tests

`StatementSyntaxTest.createsATableFromACteNamedData`, which failed without the fix.
