# A load changes the bytes of a BLOB

- Ids: clients-8, leads-5
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

An upsert of a large GeoParquet file lost each geometry's SRID. Rows produced with one reused `byte[]` all got the last value. The partition directory `payload=abcd` was decoded as base64.

## Cause

DuckDB read the column as GEOMETRY, and encoded it anew. `ValueConverter` kept the caller's array. Partition values were parsed as any other text.

## Fix

DuckDB runs with `enable_geoparquet_conversion = false`. The converter copies the array. A BLOB partition column is refused, because writers encode it in different ways.

## Failed attempts

None.

## Cost

One more copy of each converted BLOB; not measured.

## Tests

`BulkParquetTest.keepsTheBytesOfAGeoParquetColumn`, `AlteredValuesTest.copiesABufferThatTheProducerReuses` and `refusesBlobInAPartitionDirectory` failed without the fix. `clients_geoparquet_upsert_changes_bytes.py` and `leads_blob_values_change.py` hold.
