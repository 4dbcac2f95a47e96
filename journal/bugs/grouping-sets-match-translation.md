# With grouping sets, an expression reads the wrong key

- Ids: sqltest-5, atksql2-2, atksql2-3, atksql2-4, atksql2-5
- Rank: 2
- Status: fixed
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

`MergedColumns` records the side that a column of `USING` stands for: the left one, the right one after `RIGHT JOIN`, and neither after `FULL JOIN`. That side and the column are one key.
If the sides may differ in type, as `text` and `varchar` do in a `RIGHT JOIN`, or an alias hides the column, keys in two spellings are refused. Each scope records the names that reach it, so a subquery is refused only if it reads an outer column of the derived key.

## Cost

Beside the keys `price` and `price::text`, some right statements are refused too.

## Tests

`GroupingSetsTest`. `treatsAColumnOfUsingAsItsLeftColumn` and `acceptsADerivedKeyInAnIndependentSubquery` failed without the last fix. 600 generated joins gave PostgreSQL 15's rows or a refusal.

## Stored results

Grouping sets that named a `USING` column both with and without its table had NULL in place of one spelling.
