# MERGE and ON CONFLICT misread hexadecimal literals, and columns named like keywords

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of assignment and of the clock

## Symptom

In a WHEN or DO UPDATE clause, `SET b = '\x0102'` stored the bytes 01 30 32 in a BLOB, and a comparison with such a literal or parameter matched no row, so a later clause could delete it.
An unquoted column named `localtime` read the clock there.

## Cause

These clauses read temporary relations of the statement's connection. `HexLiterals` inferred types on a planning connection, which lacks them, and took the error for syntax that has no parameters.
The search for columns that shadow a keyword looked only at tables and views. That reached `localtime` and `current_time` once they became session values.

## Fix

`StatementBinder` infers types on the statement's own connection if it has temporary relations, and includes their columns in the search.

## Failed attempts

None.

## Cost

One query without rows for each temporary relation of a statement that has such a keyword. Not measured.

## Tests

All three tests of `ClauseBindingTest` failed without the fix.
