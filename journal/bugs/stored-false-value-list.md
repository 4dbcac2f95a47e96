# False bounds of an earlier release stay in use until maintenance finds them

- Status: open
- Ids: K16
- Rank: 2
- Finder: the developer (a model) of [the check of stored descriptions](stored-false-file-description.md), from the code
- Known issue: If a custom client gave an earlier release a false description of a staged file, answers stay wrong until maintenance has checked that file, and in earlier versions; in a file above 1 MiB, false statistics in its footer, or false bounds of floating-point or long values, can escape the check, and `ALTER TABLE ... CLUSTER BY` rewrites the file.

## Symptom

A file has the ids 0 to 19, and its stored bounds list only 0 and 19. `WHERE id = 10` finds no row until maintenance has run.

## Cause

Queries do not wait for the check, and earlier versions keep the false description.

## Fix

Partly done. `StoredDescriptions` compares every value with the stored bounds for each column of a file of up to 1 MiB, each column with a list of
values, and each column of another writer whose footer does not prove its bounds. The other columns are compared only with the footer.

To decode those too, every process would read all of a bulk load again, unless the format recorded the check.

## Failed attempts

None was built beyond that check. Correct answers before it need every query to distrust the bounds and row counts of unchecked files. No entry records which release described it,
and the summaries of the file index and the `count(*)` from metadata derive from the same values. So every table with a file that compaction has not written would be read whole, also in new warehouses.
A format feature that marks checked entries would confine that to upgraded tables until their first check. It is possible, and was not attempted.

## Cost

Each process that compacts the table downloads and decodes those columns once. Not measured.

## Tests

`StoredRowCountTest.correctsValueListWithTrueExtremes` was expected to fail, and passes. `ClientFilesTest.contradictsStoredValueListWithTrueExtremes` covers
a large file. `StoredRowCountTest.ignoresFalseValueListBeforeMaintenance` is expected to fail.
