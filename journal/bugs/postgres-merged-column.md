# The merged column of USING gets a needless cast, or one side's modifier

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port

## Symptom

`SELECT wide.k FROM wide JOIN narrow USING (k) GROUP BY k` failed with `42803` if `wide.k` was a `bigint` and `narrow.k` an `integer`. The last
release answered it. And `CREATE TABLE AS` gave a merged column the precision or length of one side, so a later write was rounded or refused.

## Cause

The column was cast to the common type even if DuckDB takes it from the side that has that type, so the group key was no longer that side's
column. A bare reference kept the declared modifier of the first side.

## Fix

`FromParser.mergeColumns` casts only if the side that DuckDB takes has another type. A reference to a merged column has no declared modifier,
as in the expansion of `*`.

## Failed attempts

None.

## Cost

Unlike PostgreSQL, a new table copies no modifier even if both sides have the same one. A write with more decimals is then refused, not rounded.

## Tests

Each case of `MergedColumnTest` failed without the fix.
