# `SELECT *` over `USING` returned the first of two columns with one name twice

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

With `s` as `SELECT k, sum(a), sum(b) ...`, `SELECT * FROM s JOIN x USING (k)` had the first sum in both
columns. `row IS NULL` tested the first column twice.

## Cause

The translator expands that star by name, and DuckDB binds a repeated name to its first column.

## Fix

A relation with repeated labels gets a list of unique column aliases (`Scope.Relation.listEngineNames`), which
all references use. A join in parentheses with an alias becomes a subquery in the column order of PostgreSQL;
its own alias list had applied in the order of DuckDB.

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

The cases under "Relations with a repeated column name" in `testing/postgresql/cases/rewrites.sql` differed
from PostgreSQL 15 without the fix. The tester's statements now give PostgreSQL's results.
