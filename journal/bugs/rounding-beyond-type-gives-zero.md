# Rounding a `numeric` beyond the first digit of its type gave 0

- Status: fixed on the PostgreSQL port
- Rank: 2
- Found by: the comparison with PostgreSQL, `bin/test-postgresql --seed 41002 --rounds 8`

**Symptom.** `trunc(v, -2147483648)` of NULL was 0. So was `round(v, -3)` of a `numeric(4,1)`, both for NULL and for 999.9.

**Cause.** DuckDB returns a constant 0 if the scale leaves no digit of the type.

**Fix.** The translator uses its own decimal functions for such a scale. HTTP has DuckDB's dialect, and keeps DuckDB's result.

**Failed attempts and cost.** None.

**Tests.** `NumericLimitsTest.roundsBeyondTheFirstDigitOfTheType`, and two cases of `numbers.sql`.
