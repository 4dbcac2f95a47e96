# A hexadecimal parameter changes its text where no type is inferred

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

With `\xdeadbeef`, `SELECT hex($1) FROM t WHERE b = $1` returned the codes of the characters `\xde\xad\xbe\xef`. `989b95bc` does the same.

## Cause

`HexLiterals` escaped the parameter for its use as a BLOB, and the other use took the escaped string for text.

## Fix

A parameter that has several uses, one of them as a BLOB, is a BLOB in all, as in PostgreSQL.

## Failed attempts

None.

## Cost

`SELECT $1 ... WHERE b = $1` returns a BLOB instead of the escaped text.

## Tests

`HexLiteralTest.findsTheTypeOfAParameterAmongAllItsUses`. A node without the fix returned the codes above.
