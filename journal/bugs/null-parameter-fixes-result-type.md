# A statement that first selects a NULL text parameter refuses later values

- Status: fixed
- Ids: pgwire-9
- Rank: 3
- Found by: an independent tester (a model), testing the PostgreSQL port

## Symptom

`SELECT $1` was described with a NULL `varchar` parameter. An execution with a string then got `0A000: cached plan must not change result type`.

## Cause

The parameter became a bare `NULL`, which DuckDB describes as `INTEGER`.

## Fix

A bare `NULL` in a select list is cast to text, unless a set operation or an `INSERT` gives it a type. PostgreSQL does the same.

## Failed attempts

None.

## Tests

`ReusedStatementTest.selectsATextParameterThatWasNull`.

## Cost

`SELECT NULL` is described as `text`, and no longer as `integer`.
