# A subquery cannot always read a grouped column of `USING`

- Status: open with several grouping sets, if the subquery's output is just the column; otherwise fixed
- Rank: 3
- Found by: a developer (a model), comparing generated statements with PostgreSQL 15

**Symptom.** With `JOIN ... USING (k) GROUP BY k`, a subquery that reads the unqualified `k` fails with `42803` if the sides differ in type, or if the subquery's own output is just `k`. Release 0.3.0 does the same. Qualifying the column everywhere works.

**Cause.** DuckDB lets a subquery read a group key only if that is a plain column, and by its bare name only if no output has that name. With two types the key is a cast.

**Fix.** After a `GROUP BY` with one grouping set, a subquery reads the qualified column of the side that the merged column equals. If the key is computed, that side becomes a further key, which forms the same groups.

**Still open.** [DuckDB 2.0.1](../duckdb-upgrades.md) binds a computed key in a subquery, which repaired the cases with `FULL JOIN`, aliased joins and floats. `SELECT (SELECT k) ... GROUP BY ROLLUP (k)` is still refused:
a further key would change how [grouping sets match](grouping-sets-match-translation.md) the qualified name.

**Failed attempts and cost.** None.

**Tests.** `NameResolutionTest.readsAGroupedColumnOfUsingWithTwoTypesInASubquery` and `namesAnOutputLikeTheGroupedColumnOfUsingThatItsSubqueryReads` failed without the fix. `readsARolledUpColumnOfUsingThatNamesTheOutputOfASubquery` is expected to fail.
