# A join key with two spellings is refused beside a JSON column named like its table

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`FROM f.t, c WHERE k = j OR t.k = j` gets `INVALID_SQL` if the table has a JSON column `t`. `989b95bc` answers.

## Cause

[The implied key](join-key-not-recognized.md) is added before the columns are known, so binding refuses any column of which `t.k` could be a field.

## Fix

Binding instead requires that the table `t` has the column `k` (`Scan.requiredColumns`), which DuckDB prefers to a field.

## Failed attempts

A first version did not check temporary relations and `information_schema`, so a wrong key could have replaced the refusal. It was withdrawn.

## Cost

None.

## Tests

`JoinPlanTest.acceptsAKeyOfATableThatHasAJsonColumnOfItsName` was the expected failure. `refusesAKeyThatItsTableLacks` is its control.
