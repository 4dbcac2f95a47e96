# Some valid statements are refused, and the manual does not list them

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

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

The forms stay refused, since each would be a new feature. [The manual](../../testing/postgresql/refusals.md) lists them with an example each, together with the
other kinds of refusal that the differential test meets, and the functions that are missing.

## Failed attempts

None.

## Cost

None.

## Tests

`bin/test-postgresql` requires that PostgreSQL accepts each example and Lockstep refuses it. This replaces `KnownDifferenceTest.acceptsCascade` and
`comparesARowWithACorrelatedSubquery`. No test detects a new refusal that the page lacks, or checks its list of missing functions.
