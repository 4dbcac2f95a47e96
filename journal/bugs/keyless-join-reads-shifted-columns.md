# A join without keys compares the wrong columns

- Status: fixed
- Rank: 1
- Found by: [the replay of DuckDB's tests](../duckdb-test-replay.md)

**Symptom.** `a LEFT JOIN b ON a.c = b.e AND a.c > (SELECT min(c) FROM t) JOIN x ON b.c + 1 = x.c OR a.c > x.e + 2` gave wrong rows in the Java executor, with every kind of second join. Release 0.4.0 has the defect.

**Cause.** The subquery adds a column to the first join, which a projection map of the second drops. In a join with keys, DuckDB numbers the columns of a condition before that map. In a join without, it numbers them after. `JoinReader` assumed the first for both.
The differential tests did not generate this shape.

**Fix.** `JoinReader` applies the maps of such a join to its inputs. DuckDB's commit `b140fdae814` changes that numbering, so the test will fail on the upgrade that brings it.

**Still open.** If the second join is a `SEMI` or `ANTI` join and the statement runs in DuckDB, it gets `INTERNAL`; that commit is the fix.

**Test.** `DuckDbDefectsTest.joinsWithoutKeysAboveAnOuterJoinWithASubquery`.
