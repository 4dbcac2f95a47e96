# A type name, a system table or an unknown name casts to a NULL regtype or regclass

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`atttypid = 'int'::regtype` matches no column. `'numeric(10,2)'::regtype`, `to_regclass('pg_type')` and `'missing'::regclass` are NULL.
Since [the aliases are held as names](bug-oid-alias-printed-as-number.md), `<` compares names, and an element of `unnest` cannot be compared with an OID.

## Cause

The macros knew only `pg_class` and the exact names of `pg_type`, and a cast shared the macro of `to_regclass`.

## Fix

They have the OIDs of PostgreSQL 15's system tables and types, and normalize a type's spelling. A cast of an unknown name is an error.
Order comparisons use the OID, and `unnest` keeps the type. [System views and indexes](bug-system-relation-has-no-regclass.md) and [sorting](bug-oid-alias-sorted-by-name.md) remain.

## Failed attempts

None.

## Cost

A cast of the name of an index or a system view now fails. Speed is not measured.

## Tests

Eleven cases of `OidAliasTest` failed without the fix: two of `comparesTheOid`, six of `resolvesNamesAsPostgresqlDoes`, and `refusesTheCastOfAMissingName`.
