# ORDER BY after a query in parentheses can sort by an alias

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port
- Known issue: On the PostgreSQL port, `(SELECT -n AS n FROM t) ORDER BY n::int`, with a redundant cast outside the parentheses, sorts by the alias and not by the column `n`.

## Symptom

That query returns its rows in the opposite order to PostgreSQL's. Without the parentheses it is right. The last release has the bug too.

## Cause

The redundant cast leaves a bare name, which DuckDB takes for the alias. `KeyParser` qualifies such a name only if its scope has the input
column, and `QueryParser.readQuery` reads an ORDER BY after parentheses in a scope without the inner query's relations.

## Fix

Read the modifiers of a lone query in parentheses in the scope of that query.

## Failed attempts

None.

## Cost

None.

## Tests

`NameResolutionTest.sortsAParenthesizedQueryByItsInputColumn` is expected to fail.
