# With grouping sets, an expression reads the wrong key

- Ids: sqltest-5, atksql2-2, atksql2-3, atksql2-4, atksql2-5
- Rank: 2
- Status: open for a column of `USING` and a false refusal; otherwise fixed
- Found by: an independent tester (a model), testing SQL on both ports; the second form by a developer (a model); the later ones by a tester (a model) of the first fix

## Symptom

On the PostgreSQL port, with `GROUPING SETS ((price), (price::text))`, `price / 2` was NULL in the rows of `price`.
With `GROUPING SETS ((1), (code, id))`, the first output, `code`, was NULL in one set. So it was with an alias or a qualified name beside the plain name.
Beside a constant output as a key, every equal literal was NULL, so `HAVING count(*) > 1` lost the grand total.
The first fix missed qualified names after any `USING`. It also made one key of `code a, code b`, and refused `price::integer` beside the keys `price::int` and `price`.

## Cause

DuckDB matches keys on the translated text, and the translation of the division contains that of the cast. It also takes each spelling of a key for a key of its own.

## Fix

`GroupingSets` records the source range of each expression that is evaluated after the grouping. If one key is computed from another, it refuses an expression whose translation has that key although its source does not,
and two different keys with one translation. The first spelling of a key replaces the later ones, but an output that repeats an earlier one is a key of its own. A constant output that is a key becomes a `CASE`, which no literal equals. SQL over HTTP keeps DuckDB's rules.

## Still open

After `USING (code)`, the keys `code` and `s.code` stay apart, so `code` is NULL in the sets of `s.code`. PostgreSQL takes them for one key, depending on the kind of join and the side, which the scope does not record.

A subquery that has a derived key's expression is refused, even if it reads no outer column. Release 0.3.0 answered it. The translator does not record whether a subquery is correlated, and the refusal prevents wrong rows if it is.

## Cost

Beside the keys `price` and `price::text`, some right statements are refused too.

## Tests

`GroupingSetsTest`. `treatsAColumnOfUsingAsItsLeftColumn` and `acceptsADerivedKeyInAnIndependentSubquery` are expected to fail.
