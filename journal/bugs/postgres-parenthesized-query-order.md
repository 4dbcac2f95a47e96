# ORDER BY after a query in parentheses can sort by an alias

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port

## Symptom

That query returns its rows in the opposite order to PostgreSQL's. Without the parentheses it is right. The last release has the bug too.

## Cause

The redundant cast left a bare name, which DuckDB took for the alias. `KeyParser` qualifies such a name only if its scope has the input
column, and an ORDER BY after parentheses was read in a scope without the inner query's relations.

## Fix

The modifiers after a lone query in parentheses are read in the scope of that query.

## Failed attempts

None.

## Cost

None.

## Tests

`NameResolutionTest.sortsAParenthesizedQueryByItsInputColumn` failed without the fix. `cases/names.sql` compares eleven forms with PostgreSQL.
