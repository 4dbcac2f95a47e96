# The PostgreSQL port answers two statements that PostgreSQL refuses

- Status: open
- Rank: 3
- Found by: the comparison with PostgreSQL, `bin/test-postgresql --seed 31003 --rounds 8`

**Symptom.** `CAST((-2147483648) AS int2) - v` on a `bigint` gives the difference instead of `22003`. `10 IN (v, $1)` on a `numeric`, with the untyped parameter `2.5`, gives false instead of `22P02`.

**Cause.** Not examined. The second result is that of a `numeric` parameter, where PostgreSQL infers `integer`.

**Attempts.** None yet.

**Test.** Both cases of `MissingErrorTest` are expected to fail.
