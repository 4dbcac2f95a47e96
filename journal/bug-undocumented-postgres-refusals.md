# Some valid statements are refused, and the manual does not list them

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the PostgreSQL port
- Known issue: The PostgreSQL port refuses some valid SQL that its manual does not list, such as `DROP TABLE ... CASCADE`, `DROP INDEX`, `ANALYZE`, a `timestamp(3)` column and a row `IN` a correlated subquery.

## Symptom

- `DROP TABLE ... CASCADE`, `TRUNCATE ... RESTART IDENTITY`, `DROP INDEX`, `ANALYZE` and a `timestamp(3)` column
- A row `IN` a correlated subquery
- A cast of computed text such as `20240131`, or with nanoseconds, to a date or timestamp
- A recursive `numeric` column that outgrows the digits of its first value
- The text of a sum that `CREATE TABLE AS` has stored
- `UPDATE ... FROM` with several source rows for one row
- A view with a bare column name that a second of its tables gets later
- `regexp_count`, `convert_to` and `scale`

## Cause

The engine or DuckDB lacks these forms. Each is an error that applies nothing.

## Fix

Most are new features. Not attempted.

## Failed attempts

None.

## Cost

None.

## Tests

`KnownDifferenceTest.acceptsCascade` and `KnownDifferenceTest.comparesARowWithACorrelatedSubquery` are
expected to fail. The other forms have no test.
