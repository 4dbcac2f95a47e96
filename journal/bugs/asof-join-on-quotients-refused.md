# The PostgreSQL port refused an ASOF JOIN on two quotients

- Status: fixed
- Ids: atksql-5
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of SQL answers

**Symptom.** `t a ASOF JOIN t b ON a.price / a.qty >= b.price / b.qty` failed with "Missing ASOF JOIN inequality", and other joins on that condition were slower. No release has this bug.

**Cause.** [The exact comparison of numerics](numeric-key-has-64-decimals.md) tested the sign of their difference, which is no join condition.

**Fix.** `<`, `<=`, `>` and `>=` compare the keys again if each operand has a name that the other lacks, so that they can be the sides of a join.

**Cost.** Those comparisons see 64 decimals, as in release 0.3.0.

**Test.** `NumericLimitsTest.joinsAsOfAQuotient` failed without the fix.
