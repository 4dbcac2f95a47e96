# Some round floats have other text than in PostgreSQL

- Status: open
- Ids: tclients-5
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** `3e10::float4` prints as `3e+10`, not `3.0000001e+10`, and `1e23::float8` as `1e+23`, not `9.999999999999999e+22`. `9e9::float4::text` is `8.999999488e+09`, not `8.999999e+09`. Each text parses to the same float.

**Cause.** Inferred from the results: PostgreSQL's shortest digits exclude the bounds of the rounding interval, and those of Java and DuckDB include them.

**Why it is open.** No fix was attempted. Columns are printed by `TextEncoder`, but casts, `concat` and JSON by DuckDB, through the SQL of `TextOutput.formatFloat`. Changing only the first would make `x` and `x::text` differ for more values, and the second needs exact midpoint arithmetic in SQL.

**Test.** `TextEncoderTest.printsNoTextAtTheBoundaryOfTheRoundingInterval`, expected to fail.
