# False bounds of an earlier release stay in use if the file's extremes do not contradict them

- Ids: none
- Rank: 2
- Status: open
- Finder: the developer (a model) of [the check of stored descriptions](bug-stored-false-file-description.md), from the code
- Known issue: If a custom client gave an earlier release a false description of a staged file, answers stay wrong until maintenance has checked that file, and for good if the file's extremes do not contradict it, as with an incomplete list of values; `ALTER TABLE ... CLUSTER BY` rewrites the file.

## Symptom

A file has the ids 0 to 19, and its stored bounds list only 0 and 19. `WHERE id = 10` finds no row, also after maintenance.

## Cause

The check knows a column's extremes, and its values only in a small file with at most 16 distinct ones. A footer has no reliable maximum
of a floating-point column, and its statistics can be false too. Queries do not wait for the check, and earlier versions keep the false description.

## Fix

An exact check reads every value of every file that compaction has not written, such as all of a bulk load, and must record that it has.

## Failed attempts

None beyond that check.

## Cost

None.

## Tests

`StoredRowCountTest.correctsValueListWithTrueExtremes` is expected to fail.
