# A cached plan showed one caller's parameter to others, in a column name

- Status: fixed
- Ids: tenants-2
- Rank: 2
- Found by: an independent tester (a model), testing row policies, tokens and quotas

**Symptom.** After `PIVOT ... USING sum(amount) FILTER (WHERE email = $1)`, the next caller's column was named after the first caller's address.

**Cause.** A plan keeps the column names of its first statement. The compiler gives most computed columns an alias with `$1`, but cannot for a pivot's aggregates or an item with a star. The parameter was a slot there nevertheless.

**Fix.** A parameter, the clock or the version in a name that DuckDB builds is part of the plan's key.

**Failed attempts.** None.

**Cost.** Such a statement is planned again for each value. An alias on an item with a star avoids that. Not measured.

**Test.** `HiddenRowsTest.namesColumnsWithoutTheParametersOfAnEarlierStatement`.
