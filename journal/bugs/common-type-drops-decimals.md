# Decimals are lost beside a wide DECIMAL, and after the 64th

- Status: open
- Ids: K20
- Rank: 2
- Found by: a model, testing the PostgreSQL dialect

## Symptom

Over HTTP, 0.001 beside a `DECIMAL(38,2)`, such as a sum, becomes 0.00 in `coalesce`, `UNION` or a list, as in plain DuckDB.
On the PostgreSQL port, two numbers that first differ after the 64th decimal compare as equal.

## Cause

Where the common type would need more than 38 digits, DuckDB keeps the integer digits and gives up the scale. The PostgreSQL translator writes a cast there, but HTTP promises DuckDB's results.
A fix would refuse such an implicit cast in the bound plan, as `JsonComparisons` does, and would also refuse statements whose values fit. It was not attempted.

The [key](../postgres-numeric.md) of a numeric has 64 decimals.

## Test

Two tests of `NumericLimitsTest`, expected to fail.
