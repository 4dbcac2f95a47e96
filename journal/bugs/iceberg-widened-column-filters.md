# PyIceberg filters a widened column in its old type

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

After `ALTER x TYPE DOUBLE`, PyIceberg's `x > 0.1` returned none of 200,000 rows that SQL returned. After `ALTER n TYPE BIGINT`, `n < 3000000000` also returned NULLs, and
`n IN (3000000000, 5)` matched 2147483647. After a DECIMAL was widened, a literal beyond its old precision failed.

## Cause

The export referenced the older files in place, and PyIceberg converts a filter's literal to the type of each file. It does so on Iceberg's own tables too, by its source code.

## Fix

The export rewrites a file whose DOUBLE or DECIMAL column has a narrower type. It rewrites one with a narrower BIGINT column only if its bounds allow NULL or a limit of INTEGER.
An export that is already stored stays as it is.

## Failed attempts

None.

## Cost

Not measured. After such a widening, each export rewrites the table's older files, for Spark too, until compaction or `CLUSTER BY` replaces them. After any schema change, a node reads the footer of each older file with such a column once.

## Tests

`TableExportTest.rewritesFileWhoseNarrowerTypeWouldChangeAFilter` failed without the fix. `test_filters_widened_column_in_its_new_type` reads such a table with PyIceberg. The reproduction holds.
