# Rounded integers, empty files and frames without their index are loaded

- Ids: clients-9
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

The JSON number `1.23456789e+18` and the CSV text `9007199254740992.0` loaded into BIGINT. An empty CSV file with the option `columns` emptied a table through `--overwrite`. A directory load skipped a Parquet file of zero bytes. The Python client dropped an unnamed `DatetimeIndex`, and the omitted time column was NULL.

## Cause

The limit of 2^53 applied only to binary doubles. The check for an empty file was part of the search for a header. The CLI skipped every empty file. The Python client took every unnamed index for row numbers.

## Fix

`Numbers.parseInteger` applies the limit to text in a double's notation, for JSON and CSV. `1.5E10` still loads from JSON, as Java writes it. A file without header or rows is refused. The CLI sends empty Parquet, Arrow and gzip files, which the node refuses. The Python client announces an unnamed index other than a `RangeIndex` with a column of NULLs, so the node applies the rule for files. [Quoted null values](quoted-null-value.md) stay open.

## Failed attempts

None.

## Cost

`1e18` is no longer a BIGINT. A filtered DataFrame that omits a column needs `reset_index(drop=True)`.

## Tests

`AlteredValuesTest.refusesIntegerThatWasWrittenAsALargeDouble`, `CsvReaderTest.refusesEmptyFileWithoutHeader` and `ClientCommandsTest.refusesAnEmptyParquetFileInADirectory`, and `test_ignores_unnamed_index_only_if_no_column_is_omitted`, failed without the fix. `test_sends_named_pandas_index_only` had asserted that no sign of an unnamed index is sent; its replacement compares the values. `clients_lossy_input_is_loaded.py` holds with `--base-version latest` added.
