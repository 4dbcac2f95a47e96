# `unknown_columns=ignore` refused files for what it should skip

- Status: fixed
- Ids: connectors-12, sinks-9
- Rank: 3
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** An unknown duration in an Arrow file or a Parquet struct refused the file. So did one JSON row with only unknown fields, and the value `Status` in the only known CSV column `status`.

**Cause.** The Arrow reader refused a type while decoding it. The Parquet reader checked all fields of a struct. Each row needed a known name. The check for a repeated header left out the ignored columns.

**Fix.** An unsupported Arrow value is refused by its conversion. Only Parquet fields with a column are checked. The input as a whole needs a known name. With one known column, a repeated header must match in the ignored ones too, or spell that name exactly.

**Failed attempts.** None.

**Cost.** A JSON, Arrow or nested Parquet file without any known name is refused only at its end.

**Tests.** `NestedInputTest.ignoresRowWithOnlyUnknownFields`, `ignoresUnknownColumnOfUnsupportedArrowType` and `ignoresUnknownDurationField`; `CsvAmbiguityTest.readsRowsWhoseValuesAreColumnNames`.
