# `%` of a wide numeric was computed in double precision, and `%` of a float was an internal error

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`sum(price) % 0.001` was 0.0009999999999993113. `k::float8 % 2` failed with `XX000`.

## Cause

DuckDB uses doubles if the common type exceeds 38 digits. `FloatArithmetic` put the operator in a format
string.

## Fix

Such a remainder uses `NumericFunction.MOD`. That of floats, which PostgreSQL lacks, is the one of DuckDB.

## Failed attempts

None.

## Cost

A wide remainder is computed in Java; not measured.

## Tests

The case with `%` in `testing/postgresql/cases/rewrites.sql` and
`RefusedStatementTest.computesTheRemainderOfAFloat` failed without the fix. The tester's statements now give
PostgreSQL's results.
