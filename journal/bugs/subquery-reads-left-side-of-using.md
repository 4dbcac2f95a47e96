# A subquery read an outer column of `USING` from the left side

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of the PostgreSQL port

**Symptom.** After `u RIGHT JOIN t USING (id)` or a full join, a subquery with an output named `id` read NULL for `id` in rows that only the right side has. In a view, every lateral subquery did.

**Cause.** The translator qualifies an outer column that an alias would hide, and in a view every outer column. It took the first relation that has the name. A view's exception for `USING` was lost in the copy of the scope that a lateral item gets.

**Fix.** It takes a side that the join preserves, or else the `coalesce` of all sides. The copy of a scope keeps the record of `USING`.

**Cost.** Such a name is refused as ambiguous if two relations have it without `USING`, also if one is the right side of a semi join. A stored view keeps its translation until it is created again.

**Tests.** The cases with `USING` and a subquery in `NameResolutionTest.resolvesNamesAsPostgresDoes`, and `readsAnOuterColumnOfUsingInALateralSubqueryOfAView`, failed without the fix. About 900 generated statements gave no other rows than PostgreSQL 15's.
