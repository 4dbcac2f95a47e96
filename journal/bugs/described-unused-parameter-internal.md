# Describing a statement failed if a format or unit parameter preceded another parameter

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`SELECT date_trunc($1, ts) FROM t WHERE k = $2` failed with `XX000` in asyncpg. `percentile_cont($1)` and
`ORDER BY $1` were refused.

## Cause

The translation replaces such a parameter with a sample, and DuckDB fails on a gap in the numbers. It also
needs a constant as a percentile, and takes no bare parameter as a sort key.

## Fix

`StatementDescriber` renumbers the parameters that occur. A percentile gets a sample, and an untyped sort key
a cast.

## Failed attempts

None.

## Cost

A description binds the statement once more; not measured.

## Tests

`DescribedStatementTest.infersParameterTypes` failed without the fix. The tester's statements now give
PostgreSQL's results.
