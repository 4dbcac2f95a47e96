# CREATE TABLE AS over `information_schema` lists the table that it creates

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing SQL over HTTP and storage

## Symptom

`CREATE OR REPLACE TABLE d.t AS SELECT table_name FROM information_schema.tables` stored a row for a table such as
`t$2242158950090068511`, which no version has. Errors named that table too. Without `OR REPLACE`, the new table listed itself.

## Cause

The query ran after the table was created, under a temporary name if it replaced one.

## Fix

The query reads the transaction's state before the statement, so the temporary name is gone.

## Failed attempts

None.

## Cost

None.

## Tests

`CatalogCopyTest`: all 3 cases failed without the fix. The reproduction holds.
