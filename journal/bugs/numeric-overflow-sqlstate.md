# A numeric overflow has the SQLSTATE of a malformed number

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`12345.678::numeric(5,2)` and an `INSERT` of too large an integer fail with `22P02` instead of `22003`.

## Cause

The translation casts through text, and DuckDB has one message for text that is malformed and text that overflows.

## Fix

`Errors` chooses `22003` if the text in the message is a valid number.

## Failed attempts

None.

## Cost

None.

## Tests

Three cases of `QueryTest.reportsSqlStatesAndStaysUsable` failed without the fix.
