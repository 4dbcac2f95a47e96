# A subquery in `FROM` read an earlier table instead of the outer query

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

In a correlated subquery, a bare name within a `FROM` subquery or an `ON` condition read the column of an
earlier `FROM` item, which PostgreSQL cannot see there.

## Cause

DuckDB treats each of them as lateral, and so did the scopes of the translator.

## Fix

`Scope.findShadowedColumn` skips those items and qualifies the outer column. If both tables have the same
alias, the statement is refused. A name that only an earlier item has still resolves to it.

A second tester found that `GROUP BY` took an output name for such an outer column, and refused it. It now uses the output's position (a case of
`NameResolutionTest.resolvesNamesAsPostgresDoes`, which failed first).

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

The cases under "FROM items that a subquery" in `testing/postgresql/cases/rewrites.sql` differed from
PostgreSQL 15 without the fix, except the one with `LATERAL`. `RefusedStatementTest.refusesAndChangesNothing`
has the equal aliases, and failed too.
