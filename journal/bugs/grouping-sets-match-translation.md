# With grouping sets, an expression reads the wrong key

- Ids: sqltest-5
- Rank: 2
- Status: fixed
- Found by: an independent tester (a model), testing SQL on both ports; the second form by a developer (a model)

## Symptom

On the PostgreSQL port, with `GROUPING SETS ((price), (price::text))`, `price / 2` was NULL in the rows of `price`.
With `GROUPING SETS ((1), (code, id))`, the first output, `code`, was NULL in one set. So it was with an alias or a qualified name beside the plain name.

## Cause

DuckDB matches keys on the translated text, and the translation of the division contains that of the cast. It also takes each spelling of a key for a key of its own.

## Fix

`GroupingSets` records the source range of each expression that is evaluated after the grouping. If one key is computed from another, it refuses an expression whose translation has that key although its source does not,
and two different keys with one translation. The first spelling of a key replaces the later ones. SQL over HTTP keeps DuckDB's rules.

## Cost

Beside the keys `price` and `price::text`, some right statements are refused too.

## Tests

`GroupingSetsTest`.
