# A regclass or regtype sorts by name

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`ORDER BY` and `max` of a `regtype` use its name, and PostgreSQL its OID. A `CASE` with an `oid` and a `regtype` branch has the type of its first branch, not of `ELSE`.
`'t'::regclass::oid` has the column name `int8`.

## Cause

[A value is held as its name](oid-alias-printed-as-number.md), and `oid` as `bigint`.

## Fix

Sort keys, `min`, `max`, `greatest` and `least` look the OID up. Where no expression can do so, the statement is refused: the order of a
set operation, an array, a `DISTINCT` aggregate, `< ANY`. So is a common type of a number and an alias, unless the alias decides it in any case.
A cast to `oid` keeps its label.

## Failed attempts

Not built: holding a value as its padded OID followed by its name. That sorts right everywhere, but any DuckDB function that loses the type would print the prefix.

## Cost

None.

## Tests

`OidAliasTest.ordersByOid`, `refusesWhatANameCannotAnswer` and `labelsACastToOid`.
