# A stored JSON value with an unpaired surrogate escape fails statements in DuckDB

- Ids: storage-7
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing stored rows
- Known issue: A JSON value with the escape of an unpaired surrogate, which earlier releases accepted, makes an UPDATE of its row, an Iceberg export or a query in DuckDB that reads it fail until the row is deleted or upserted.

## Symptom

An UPDATE of such a row, and any other statement that passes the value to DuckDB, gets `INVALID_SQL`. Only earlier
releases stored such values. The Java executor returns them, and a DELETE by a storable condition removes their rows.

## Cause

The driver's table functions cannot return JSON, so `RowSource` casts text to JSON, and that cast validates it.

## Fix

It needs a cast to JSON without validation, or a table function of that type. Replacing the escape would change a stored
value.

## Failed attempts

On DuckDB 2.0.0, every route from text to JSON validated the value or changed it: a cast through a user-defined type, a list or a BLOB,
`cast_to_type`, `coalesce` and `VARIANT`. No scalar function returns its text argument as JSON without parsing it.

## Cost

None so far.

## Tests

`RewriteLimitsTest.passesStoredJsonWithUnpairedSurrogateToDuckDb` is expected to fail.
