# Iceberg readers filter negative zero, NaN and `NOT IN` by other rules than SQL

- Ids: N11, K13
- Rank: 3
- Status: open; the cause is in the readers
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

In PyIceberg, `x > 1` omits NaN, which Lockstep orders above every number, and `x NOT IN (1, 2)` returns NULL, also on an in-memory table without Lockstep. In Spark, `x = -0.0D` can miss 0.0.

## Cause

The reader evaluates the filter, on files that hold the right values. PyIceberg compares with Arrow, which follows IEEE 754. Iceberg's Java reader looks for the literal's exact bits in a row group's dictionary.

## Lockstep's metadata contributes nothing

An export has no bounds and no NaN counts for a float column, and a Parquet chunk with a NaN has no minimum or maximum.
On a running node, 14 tables with NaN, both zeros and infinity (1 and 40,000 copies of each row) were read by PyIceberg with 12 filters on a `DOUBLE` and a `FLOAT`. All 336 scans had as many rows as Arrow's filter keeps of the unpruned table.

## No export can fix PyIceberg

This needs no Lockstep (PyIceberg 0.11.1, pyarrow 25):

```python
rows = pa.table({"id": [1, 2], "x": [2.0, math.nan]})
table = catalog.create_table("d.t", rows.schema)  # An InMemoryCatalog.
table.append(rows)
table.scan(row_filter="x > 1").to_arrow()["id"]   # [1]
rows.filter(pc.field("x") > 1)["id"]              # [1]
```

The file is planned and read, and the result is the same with the metrics modes `full`, `counts` and `none`, and with or without Parquet statistics.
`_task_to_record_batches` applies the user's own filter to every batch with Arrow, and ignores the residual of the scan task. So metadata can only remove rows, and the only export that passes `x > 1` is one that changes the NaN.
`NOT (x <= 1)` and `x > 1 OR x IS NAN` return both rows.

## Spark

`SparkReadTest.plainIcebergMissesNegativeZeroInDictionary` shows the same lookup of exact bits on a table that only Spark wrote. The export avoids it for the literal `0`, by copying the rare files with `-0.0` in a dictionary.
For the literal `-0.0D` that is possible but was not done: it would copy every file with `0.0` in a dictionary, which is most files with a float column, although exports promise to reference files in place.

## Tests

`test_range_includes_nan` and `test_not_in_omits_null` in `test_pyiceberg.py` and `SparkReadTest.negativeZeroLiteralFindsZero` are expected to fail.
