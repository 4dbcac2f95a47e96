# The median of very large decimals has wrong last digits

- Status: open
- Ids: acore-3 (8)
- Rank: 2
- Found by: an independent tester (a model), testing DuckDB's operators against its later fixes

**Symptom.** `median` of the `DECIMAL(18,2)` values 90071992547409.93 and 90071992547409.97 is a cent off. It takes a value above 2^53 units of the last decimal in a type of 16 to 18 digits. `quantile_cont` and `mad` share the code.

**Cause.** DuckDB 2.0.0 interpolates 64-bit decimals as doubles (repaired by its commit `9ee2271f31b`), and `QuantileAccumulator` follows its formula. A cast to 19 or more digits avoids it.

**Considered, but not built.** Widening every such argument changes ordinary results, since the wide formula rounds a negative median down instead of toward zero. Computing both medians triples memory that cannot spill.
A guard with `error()` makes the call volatile, which changes how DuckDB runs a correlated subquery. A fix of the Java executor alone makes a query differ from its `INSERT`.

**Test.** `DuckDbDefectTest.computesExactMedianOfLargeDecimals`, expected to fail.
