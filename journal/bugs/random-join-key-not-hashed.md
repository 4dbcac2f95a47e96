# A join on a key with `random()` compared all pairs

- Status: fixed
- Ids: none
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of SQL answers

**Symptom.** `a JOIN b ON a.id = b.id + (random() * 0)::INT` took 14 s instead of 0.02 s at 20,000 rows. No release has this bug.

**Cause.** [The fix of K36](shared-cross-product-not-filtered.md) made each random condition of an inner join a filter above it, also the only key.

**Fix.** `RandomFilters` leaves a join alone if a random comparison has a column in both operands.

**Cost.** That statement [runs without the optimizer](random-outer-join-disables-optimizer.md), as it did before.

**Test.** `JoinPlanTest.hashesARandomJoinKey` failed without the fix.
