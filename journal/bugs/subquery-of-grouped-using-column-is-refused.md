# A subquery cannot always read a grouped column of `USING`

- Status: open
- Rank: 3
- Found by: a developer (a model), comparing generated statements with PostgreSQL 15

**Symptom.** With `JOIN ... USING (k) GROUP BY k`, a subquery that reads the unqualified `k` fails with `42803` if the sides differ in type, or if the subquery's own output is just `k`. Release 0.3.0 does the same. Qualifying the column everywhere works.

**Cause.** DuckDB lets a subquery read a group key only if that is a plain column. With two types the key is a cast. The second form was not analyzed.

**Not attempted.** The key would have to be the column of one side, which changes how [grouping sets match](grouping-sets-match-translation.md) their keys.

**Test.** `NameResolutionTest.readsAGroupedColumnOfUsingWithTwoTypesInASubquery` is expected to fail.
