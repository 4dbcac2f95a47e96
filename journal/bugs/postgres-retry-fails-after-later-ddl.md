# The retry of a committed transaction failed as if its SQL were wrong

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port

## Symptom

A transaction filled a staging table with `now()`, counted its rows, and renamed it. Its retry failed at the count with `42P01`, which does not say that the
first run had committed. Later changes of columns or rows gave `42703`, `22012`, or rows with other columns. Commit `989b95bc` gave these errors too.

## Cause

A retry's query of a table with volatile writes reads the committed version, which also has the transaction's later statements. It was translated for the
table's earlier columns.

## Fix

The query checks that its tables have the same columns in the committed version. A mismatch, or an error of the statement, becomes `22L01`, which names the commit.

## Failed attempts

None.

## Cost

A retry that queries such a table and then alters it gets `22L01`, even if the query does not use the altered column.

## Tests

`RetryTest.namesTheCommitIfLaterWritesBreakAQueryOfAVolatileWrite` failed without the fix.
