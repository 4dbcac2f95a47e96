# The executors round an average of large values differently

- Ids: none
- Rank: 3
- Status: fixed
- Finder: `RollupModelTest`

## Symptom

`avg` of integers or decimals whose sum exceeds 64 bits could differ in its last bit between the Java executor and DuckDB.
A materialized view then differed from its query if only one of them ran in DuckDB.

## Cause

DuckDB rounds the sum, the scaled count and the quotient to an x86 long double, and holds a decimal's power of ten as a double. `ExactAverage` rounded only the quotient.

The test's model differed for another reason too. DuckDB's optimizer `aggregate_function_rewriter`, which the engine disables, divides the sum by the count as doubles.

## Fix

`ExactAverage` performs each of those roundings in integer arithmetic. The model disables that optimizer.

## Tests

`ExactAverageTest` compares 30,000 averages for each of 13 types and magnitudes with DuckDB. `RollupModelTest` averages values near 9e18 again.
