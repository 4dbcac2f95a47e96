# Rounded integers and empty files are loaded

- Ids: clients-9
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

The JSON number `1.23456789e+18` and the CSV text `9007199254740992.0` loaded into BIGINT. An empty CSV file with the option `columns` emptied a table through `--overwrite`. A directory load skipped a Parquet file of zero bytes.

## Cause

The limit of 2^53 applied only to binary doubles. The check for an empty file was part of the search for a header. The CLI skipped every empty file.

## Fix

`Numbers.parseInteger` applies the limit to text in a double's notation, for JSON and CSV. `1.5E10` still loads from JSON, as Java writes it. A file without header or rows is refused. The CLI sends empty Parquet, Arrow and gzip files, which the node refuses. The Python client's unnamed index has its own entry, and [quoted null values](bug-quoted-null-value.md) stay open.

## Failed attempts

None.

## Cost

`1e18` is no longer a BIGINT.

## Tests

`AlteredValuesTest.refusesIntegerThatWasWrittenAsALargeDouble`, `CsvReaderTest.refusesEmptyFileWithoutHeader` and `ClientCommandsTest.refusesAnEmptyParquetFileInADirectory` failed without the fix. The JSON and CSV cases of `clients_lossy_input_is_loaded.py` hold.
