# The footer and the keys of a large staged file are trusted

- Ids: leads-7
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the leads of other testers
- Known issue: A custom client that writes a large Parquet file directly to the store, with false statistics in its footer or with one primary key in several rows, can make queries of that table miss rows or return a key twice.

## Symptom

Shown by tests only. False statistics become the file's bounds, and a repeated key is accepted. The Java client writes
neither. A client needs store credentials for this, with which it can also overwrite any object.

## Cause

The commit decodes only small staged files, and checks the keys of at most 16,384 rows; see bug-false-staged-bounds.md.

## Fix

A node must decode all staged bytes before the commit. To stay within the request timeout, a client must submit its
files for that in batches, which is a new call that released clients do not make.

## Failed attempts

None.

## Cost

None so far.

## Tests

`ClientFilesTest.ignoresFalseStatisticsOfLargeFile` and `refusesRepeatedKeyInLargeFile` are expected to fail.
