# Spark does not start in `bin/test-iceberg`

- Ids: none
- Rank: 3
- Status: fixed
- Finder: a run of `bin/test-iceberg`

## Symptom

Both Spark test classes failed with `NoClassDefFoundError` for `EpollIoHandler`, so no Spark test ran.

## Cause

The parent POM selects Netty 4.1 for every module, and Spark 4.1 needs 4.2.

## Fix

`testing/spark` sets Spark's own version. The Java client does not depend on Netty, so users' jobs were not affected.

## Failed attempts

None.

## Cost

None.

## Tests

`bin/test-iceberg` failed without the fix.
