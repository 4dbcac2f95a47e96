# A regclass or regtype sorts by name

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: On the PostgreSQL port, `regclass` and `regtype` values sort by name instead of by OID, and a `CASE` that mixes them with an `oid` can print the other form; cast them to `oid`, with a column alias.

## Symptom

`ORDER BY` and `max` of a `regtype` use its name, and PostgreSQL its OID. A `CASE` with an `oid` and a `regtype` branch has the type of its first branch, not of `ELSE`.
`'t'::regclass::oid` has the column name `int8`.

## Cause

[A value is held as its name](oid-alias-printed-as-number.md), and `oid` as `bigint`.

## Fix

Sort keys and aggregates need the OID, also after `DISTINCT` and `UNION`. Not attempted.

## Failed attempts

None.

## Cost

None.

## Tests

`KnownDifferenceTest.sortsRegtypesByOid` is expected to fail.
