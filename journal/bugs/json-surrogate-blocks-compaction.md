# One JSON value with an unpaired surrogate escape blocks the rewrite of its file

- Ids: storage-7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing stored rows

## Symptom

A JSON string that was cut inside an emoji was committed. Each rewrite of its file in DuckDB then failed, its deletes
never retired, and finally the table refused all writes.

## Cause

Ingest accepted the escape in a value, and DuckDB's cast to JSON does not.

## Fix

Ingest refuses the escape. If a rewrite of a table with JSON columns fails in DuckDB with `INVALID_SQL`, it runs again
with those columns as text, which copies stored values unchanged. For statements that read such a stored value,
see stored-json-surrogate-fails-queries.md.

## Failed attempts

None.

## Cost

Such input is now refused. A JSON text with an escape is parsed in full. The rewritten file annotates the column as a
string. Not measured.

## Tests

`TextValuesTest.refusesInvalidAndAmbiguousForms` and `RewriteLimitsTest.rewritesStoredJsonThatDuckDbRefuses` failed
without the fix. The reproduction holds.
