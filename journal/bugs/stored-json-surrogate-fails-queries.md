# A stored JSON value with an unpaired surrogate escape fails statements in DuckDB

- Ids: storage-7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing stored rows

## Symptom

An UPDATE of such a row, and any other statement that passes the value to DuckDB, gets `INVALID_SQL`. Only earlier
releases stored such values. The Java executor returns them, and a DELETE by a storable condition removes their rows.

## Cause

The driver's table functions cannot return JSON, so `RowSource` cast text to JSON, and that cast validates it. DuckDB's Parquet reader, which large scans use, validates a JSON column too.

## Fix

DuckDB's JSON is VARCHAR with an alias, which its C API can set. `StoredJsonFunction` returns its argument with that type, and both kinds of scan use it instead of the cast.
The local Parquet copies, and the files that an Iceberg export writes, declare such a column as a string.

A function that parses the value, such as `->>`, still refuses it as malformed JSON, and names it. Replacing the escape would change a stored value.

## Failed attempts

On DuckDB 2.0.0, every route from text to JSON validated the value or changed it: a cast through a user-defined type, a list or a BLOB,
`cast_to_type`, `coalesce` and `VARIANT`. No scalar function returns its text argument as JSON without parsing it.

## Cost

A large scan of JSON took 1.62, 0.71 and 0.73 s, and 0.97, 0.57 and 0.62 s with `989b95bc`, on an overloaded machine.

## Tests

`RewriteLimitsTest.passesStoredJsonWithUnpairedSurrogateToDuckDb` failed without the fix. `ScanSourcesTest.passesJsonWithAnUnpairedSurrogateUnchanged` covers both kinds of scan.
On a warehouse in which `989b95bc` had stored such values, UPDATE, MERGE, INSERT and CREATE TABLE AS succeeded, and the values that were read afterwards were unchanged. No Iceberg export of one was run.
A later test exported such values, with the type `string`. It found that `json_type`, `to_json` and others gave `INTERNAL`, since DuckDB does not expect them to fail;
`ErrorTranslator` now reports malformed JSON (`StoredJsonTest.refusesTheValueAsMalformedJson`, which failed before). [A cast to `VARIANT`](stored-json-surrogate-casts-to-null-variant.md) has its own fix.
