# COPY splits a row at a carriage return

- Ids: postgres-14
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

With LF line ends, an unescaped CR in a value became an extra row. A NUL in text was stored.

## Cause

`CopyRecords` ended a record at any CR.

## Fix

A line must end as the first one does, or the load fails with `22P04`. LF and CR LF may still be mixed. Text from a client that has a NUL is refused with `22021`.

## Failed attempts

Refusing a mix of LF and CR LF, as PostgreSQL does, broke `CopyTest`, which loads such data on purpose. It splits no row, so it stays valid.

## Cost

None.

## Tests

`CopyFormatTest.loadsNothingFromTextWithStrayControlCharacter` failed without the fix. The reproduction holds.
