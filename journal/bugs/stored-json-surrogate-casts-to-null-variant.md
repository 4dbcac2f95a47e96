# Stored JSON with an unpaired surrogate becomes NULL as a VARIANT

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the SQL engine

## Symptom

`SELECT j::VARIANT` returns NULL for `{"note":"ok \ud83d"}`. With `989b95bc`, every statement in DuckDB that read the value failed.

## Cause

[Stored JSON now reaches DuckDB without validation](stored-json-surrogate-fails-queries.md), and this cast reports no parse error. The 14 other parsing functions and casts that were tried all fail.

## Fix

A statement that names the type `VARIANT` or one of its functions, in a view too, validates the JSON columns that it reads, and fails with `INVALID_SQL`.

## Failed attempts

None.

## Cost

Such a statement parses its JSON once more (not measured), and fails on such a value even if it casts another one.

## Tests

`StoredJsonTest.refusesToCastTheValueToVariant` was expected to fail, and passes.
