# `lag` and `lead` round their default to the type of their value

- Status: open for a number; fixed for a string
- Ids: atkduck-review
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** Over HTTP, `lag(amount, 1, '0.005')` on a `DECIMAL(10,2)` gave 0.01. So does `lag(amount, 1, 0.005)`, as in plain DuckDB. The PostgreSQL port gives 0.005.

**Cause.** DuckDB casts the default to the type of the first argument, so [turning the string into a number](string-beside-decimal-is-rounded.md) had no effect.

**Fix.** `NumericStrings` also gives the first argument the common type of both.

**Still open.** A default that is a number or an expression. Cast the first argument to a type that holds it. Widening every call would change the column types of working statements and views, such as `lag(id, 1, 0.0)`.
A fix must find the casts that round in the plan, and in the slots of cached Java plans. That was not tried.

**Tests.** The cases of `lag` and `lead` in `NumericStringTest.keepsTheDecimalsInAnExpression` failed without the fix. `keepsTheDecimalsOfANumericDefaultOfLag` is expected to fail.
