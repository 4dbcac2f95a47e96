# A regtype is compared as text in an order comparison or after unnest

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port

## Symptom

`'bool'::regtype < 'int8'::regtype` is false, and an element of `unnest(ARRAY['t'::regclass])` cannot be compared with an OID. `989b95bc` is right.

## Cause

[A value is held as its name](oid-alias-printed-as-number.md).

## Fix

Order comparisons use the OID, and `unnest` keeps the type. [Sorting](oid-alias-sorted-by-name.md) remains.

## Failed attempts

None.

## Cost

None.

## Tests

The comparison of `OidAliasTest.comparesTheOrderOfOids` and one case of `comparesTheOid` failed without the fix.
