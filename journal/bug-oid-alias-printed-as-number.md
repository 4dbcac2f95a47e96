# A regclass that passes a subquery or a function is printed as its number

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the PostgreSQL port; this is what remains after [the fix of rare differences](bug-rare-silent-differences.md)
- Known issue: On the PostgreSQL port, a `regclass` or `regtype` made from a literal prints as its number if it passes a subquery or a function such as `format`, or has an alias without `AS`; cast it to `text`, and give it an alias, since its default column name can differ too.

## Symptom

`SELECT t FROM (SELECT 'int8'::regtype AS t) s` returns 20 instead of `bigint`. `oid::regclass` has the column name `from_regclass`.

## Cause

`CatalogRewriter` reads tokens and not types, so it chooses between the number and the name from the neighboring tokens.

## Fix

The translator needs these types. A refusal would break the catalog queries of tools, which pass such values through subqueries as numbers.

## Failed attempts

None.

## Cost

None.

## Tests

`KnownDifferenceTest.printsTheRegtypeOfASubqueryAsItsName` is expected to fail.
