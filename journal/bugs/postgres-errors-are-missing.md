# The PostgreSQL port answered two statements that PostgreSQL refuses

- Status: fixed
- Rank: 3
- Found by: the comparison with PostgreSQL, `bin/test-postgresql --seed 31003 --rounds 8`

**Symptom.** `CAST((-2147483648) AS int2) - v` on a `bigint` gave the difference instead of `22003`. `10 IN (v, $1)` on a `numeric`, with the untyped parameter `2.5`, gave false instead of `22P02`.

**Cause.** A cast of a constant stayed a constant, and the next conversion started from its digits, without the cast. `IN` gave its whole list one type, whereas PostgreSQL compares each candidate that reads a column separately. That also changed values: `0.1::real IN (n, 0.1)` was true.

**Fix.** A cast outside the range of its integer or `numeric(p,s)` type is no constant. A list of several types is split as in PostgreSQL.

**Failed attempts and cost.** None. A subquery in the list counts as a constant and an outer column as a column, which is the reverse of PostgreSQL's rule only for a correlated one.

**Tests.** Both cases of `MissingErrorTest` failed without the fix. `coercions.sql` compares lists of several types.
