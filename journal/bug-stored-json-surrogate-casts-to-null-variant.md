# Stored JSON with an unpaired surrogate becomes NULL as a VARIANT

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of the SQL engine
- Known issue: A JSON value with the escape of an unpaired surrogate, which earlier releases accepted, gives NULL instead of an error if a query casts it to `VARIANT`.

## Symptom

`SELECT j::VARIANT` returns NULL for `{"note":"ok \ud83d"}`. With `989b95bc`, every statement in DuckDB that read the value failed.

## Cause

[Stored JSON now reaches DuckDB without validation](bug-stored-json-surrogate-fails-queries.md), and this cast reports no parse error. The 14 other parsing functions and casts that were tried all fail.

## Fix

It needs validation before this cast alone, and so the bound type of the cast's argument. No column has the type `VARIANT`, and new values with such an escape are refused.

## Failed attempts

None.

## Cost

None.

## Tests

`StoredJsonTest.refusesToCastTheValueToVariant` is expected to fail.
