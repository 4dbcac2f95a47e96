# SQL that release 0.2.0 accepted is refused

- Status: open
- Ids: K63
- Rank: 3
- Found by: a model, reading the changelog

## Symptom

Ordering JSON values is `INVALID_SQL`. On the PostgreSQL port, dividing a quotient after `DISTINCT`, and a quotient in `CREATE TABLE AS`, are `0A000`. Each error says what to write.

## Cause

Release 0.2.0 answered these wrongly: it ordered numbers as text, and lost digits. The refusals replaced those answers.
Right answers need a sort key for JSON values, a quotient's scale carried through `DISTINCT`, and a column type without a fixed scale. None was attempted.

## Test

`JsonComparisonTest.ordersNumbersByTheirValues` and two tests of `NumericLimitsTest`, expected to fail.
