# Iceberg readers filter negative zero and NaN by other rules than SQL

- Ids: N11
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the clients and connectors
- Known issue: Iceberg readers apply their own rules to floating-point filters: in PyIceberg no range includes NaN, and in Spark the literal `-0.0D` can miss `0.0`.

## Symptom

In PyIceberg, `x > 1` omits NaN, which Lockstep orders above every number. In Spark, `x = -0.0D` can miss 0.0.

## Cause

The reader evaluates the filter, on files that hold the right values. PyIceberg compares with Arrow, which follows IEEE 754. Iceberg's Java reader looks for the literal's exact bits in a row group's dictionary.

## Fix

PyIceberg's comparison does not depend on anything that the catalog sends, so only PyIceberg can change it. For Spark, the export would have to rewrite every file with 0.0 in a dictionary, which is most files with a floating-point column.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`test_range_includes_nan` in `test_pyiceberg.py` and `SparkReadTest.negativeZeroLiteralFindsZero` are expected to fail.
