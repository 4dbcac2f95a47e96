# `lag` and `lead` round their default to the type of their value

- Status: fixed, except for [a text column](union-in-recursive-list-is-rounded.md)
- Ids: atkduck-review
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** Over HTTP, `lag(amount, 1, '0.005')` on a `DECIMAL(10,2)` gave 0.01. So did `lag(amount, 1, 0.005)`, as in plain DuckDB. The PostgreSQL port gives 0.005.

**Cause.** DuckDB casts the default to the type of the first argument, so [turning the string into a number](string-beside-decimal-is-rounded.md) had no effect.

**Fix.** `NumericStrings` also gives the first argument the common type of both.

For a number or a time, `NarrowingCasts` finds the cast in the bound plan, and both arguments get a type that holds them. A constant counts by its value, so `lag(id, 1, 0.0)` keeps its type. A list or struct that would lose data is refused.

**Regression (asql-3, rank 3).** Found by an independent tester (a model), testing the SQL fixes. A default at midnight widened a `DATE` too, so `lead(d, 1, TIMESTAMP '9999-12-31') OVER () - 1` was refused. Such a literal, and a `DATE` plus or minus a constant of whole days, now count as a `DATE`; four cases of `NarrowingCastTest.keepsTheDefaultOfLag` failed before.

**Cost.** With any other timestamp as the default of a `DATE`, the result minus a date is an `INTERVAL`, and minus an integer is refused. A call whose default can be rounded runs in DuckDB, unless that is an exact literal, since a cached Java plan could get another value. With a column as the default, the result has the wider type.

**Tests.** The cases of `lag` and `lead` in `NumericStringTest.keepsTheDecimalsInAnExpression`, and `keepsTheDecimalsOfANumericDefaultOfLag`, failed without the fixes. `NarrowingCastTest` covers other types and parameters.
