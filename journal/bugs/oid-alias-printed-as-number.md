# A regclass that passes a subquery or a function is printed as its number

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port; this is what remained after [the fix of rare differences](rare-silent-differences.md)

## Symptom

`SELECT t FROM (SELECT 'int8'::regtype AS t) s` returns 20 instead of `bigint`. `oid::regclass` has the column name `from_regclass`.
`to_regclass('t')` is a number before `LIMIT`, `WHERE` or `UNION`, so one column can have both names and numbers.
`table_name::regclass` and `attrelid::regclass = 't'::regclass` fail.

## Cause

`CatalogRewriter` read tokens and not types, so it chose between the number and the name from the neighboring tokens.

## Fix

The translator has the three types (`OidAliases`). A value is its name, and becomes its OID in a comparison with an integer, in a cast to an
integer, and as the argument of a catalog function. So a use that lacks a conversion fails instead of printing a number. An OID without a name
prints as its number, as in PostgreSQL. [System relations and indexes](system-relation-has-no-regclass.md) have no name.

## Failed attempts

None.

## Cost

Values sort by name and not by OID. `USING` on a `regclass` and an `oid` column fails. Speed is not measured.

## Tests

`OidAliasTest`, of whose 14 cases 12 failed without the fix; the other two are comparisons that must keep working. `rewrites.sql` has further cases.
