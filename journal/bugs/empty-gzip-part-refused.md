# A directory of compressed CSV files without headers is refused for one empty part

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients

## Symptom

With the option `columns`, a valid `.csv.gz` file without content got "the file is empty", and so did the load of its directory. The previous release accepts that file.

## Cause

[Empty files](rounded-and-empty-input-loaded.md) are now refused. The CLI skips them in a directory, but judged them by their compressed size.

## Fix

The CLI also skips a `.csv.gz` file in a directory if it decompresses to no bytes. A file of zero bytes is no gzip stream, and is still refused.

## Failed attempts

None.

## Cost

The CLI reads the start of each such file once more. Such a load, repeated under its key across the upgrade, gets `IDEMPOTENCY_KEY_REUSED`, because it has one operation fewer.

## Tests

`ClientCommandsTest.skipsACompressedCsvFileWithoutContentInADirectory` failed without the fix.
