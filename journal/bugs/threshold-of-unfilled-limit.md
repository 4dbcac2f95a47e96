# An anti join below an unfilled limit returned a matched row

**Symptom.** In seed 9300115 of `bin/test-differential`, a statement that DuckDB ran returned a row that its `ANTI JOIN` excludes. The join was below `ORDER BY ... LIMIT`, and read a CTE with a second reader.

**Cause.** `FilterDeriver` narrowed both sides of the join to the last sort key of the result. The second reader widened the CTE's filter again, so rows beyond that key had lost their matches, and the limit had room for them.

**Fix.** A threshold is derived only if the rows up to it fill the limit.

**Test.** `DerivedThresholdTest`.
