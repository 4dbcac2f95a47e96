# Nested input and unknown columns

## Problem

Telemetry files have structs, lists and maps. Parquet and Arrow files with them were refused even for
JSON columns, and one new firmware field stopped ingest.

## Decisions

- **Nested files use the row reader.** `ParquetFooter.read` still refuses them, so no scan, import in
  place or column copier can take a leaf for a column. Only `readNested` accepts them.
  Converting with DuckDB was rejected without a trial: the ingest
  module does not depend on it, and struct fields need their typed values.
- **A field matches by its path,** `gps_lat` or `gps.lat`, never by its own name. Otherwise
  `modem.temperature` would fill `temperature` in each JSON row that omits that column. If ignoring a
  field would leave a column of its name empty, the row is refused. A column with the struct's
  name takes the whole struct, as it always did for JSON objects.
- **NaN and infinities are refused in JSON.** As strings they could not be told from text. They do load
  from a struct field into DOUBLE. Integer map keys become text, because all keys of a map have one type.
- **Inline rows are not flattened.** They are matched against a cached schema, which is safe only
  because an unknown name fails. Flattening could succeed on a schema that lacks a new JSON column.
- **`ignore` needs one known column.** A CSV file with the wrong delimiter would otherwise load as NULLs.
- **`add` infers types from all values in a first pass,** which is one rule for three formats, and then
  runs the DDL path for its rights, limits and conflicts. A column of only NULLs has no type and
  loses nothing, so it is skipped. JSON integers get BIGINT: a later fraction is then refused by name,
  whereas DOUBLE would silently round a later 64-bit id. CSV has no types, so it adds nothing.
- **A row's nested values are counted as they are decoded,** at 32 bytes each plus their text, because
  a few bytes of run-length-encoded levels can describe billions of NULL elements.

## Check against other writers

Of the 14 nested files of apache/parquet-testing whose schema pyarrow opens, 11 load with the nested
values that pyarrow reads, and one loads but has dates that Python cannot represent. Two are refused:
for a page above the size limit, and for a footer whose row counts disagree.

All 87 unencrypted files of that repository were uploaded later, and 75 load with pyarrow's row count. Of the others, two have wrong checksums, one uses the ALP encoding, two are
those above, and pyarrow cannot open seven, which therefore had no matching table.

## Speed

`clients/python/benchmarks/measure_nested.py` uploads a million rows of an id and three numbers to one node, on six cores shared with builds. Thousand rows a second, in three runs:

| Format | Flat | Struct into columns | Struct into JSON |
|---|---|---|---|
| Parquet | 1,520, 2,920, 3,102 | 416, 485, 748 | 248, 440, 263 |
| Arrow | 1,243, 1,940, 2,564 | 583, 545, 544 | 387, 253, 360 |
| NDJSON | 1,124, 1,351, 1,251 | 415, 406, 389 | 560, 503, 511 |

Nested input is 2 to 11 times slower than flat input. It was not profiled.

## Wrong guesses

Arrow Java's `ValueVectorUtility.validate` was expected to cover nested vectors. It refuses every valid
map ("Incorrect arrow type"), so nested vectors get only its buffer validation, and `NestedVectors` checks offsets.

The first version took every `MAP_KEY_VALUE` group for a map, and so refused the two Impala files of
apache/parquet-testing, which put that annotation on the map's entry.
