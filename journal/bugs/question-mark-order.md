# A `?` in a WINDOW clause shifts the other parameters

- Ids: executor-4
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing SQL answers over HTTP

## Symptom

`WHERE tenant_id = ? WINDOW w AS (... ROWS ? PRECEDING)` returned another tenant's rows.

## Cause

DuckDB's parser numbers `?` in the order in which it transforms clauses, and WINDOW comes first.

## Fix

`ParserInput` replaces each `?` with `$n` in text order before DuckDB parses a statement.

## Failed attempts

None.

## Cost

The position in a syntax error is three characters higher for each earlier `?`.

## Tests

`DuckDbDefectsTest.numbersQuestionMarksInTextOrder` failed without the fix. `executor_question_mark_order.py` holds.
