# A CSV export with a row of NULLs does not load if a column name needs quotes

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients and file readers

## Symptom

If the first or second name had a comma or a quote, the output of `lockstep sql` was refused with a request for `empty_rows`.

## Cause

The mark is needless quotes around only the first name, which such a header cannot show.

## Fix

There the mark is a byte order mark, quotes around both names, and LF.

## Failed attempts

None.

## Cost

Such an export starts with a byte order mark.

## Tests

`CommandProcessTest.loadsItsOwnNullRowsBelowNamesThatNeedQuotes` failed without the fix.
