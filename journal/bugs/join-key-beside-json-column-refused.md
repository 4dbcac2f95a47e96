# A join key with two spellings is refused beside a JSON column named like its table

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: A join whose `OR` spells its key both `k` and `t.k` is refused if one of its tables has a JSON column `t`; qualify the key in every branch.

## Symptom

`FROM f.t, c WHERE k = j OR t.k = j` gets `INVALID_SQL` if the table has a JSON column `t`. `989b95bc` answers.

## Cause

[The implied key](join-key-not-recognized.md) is added before the columns are known, so binding refuses any column of which `t.k` could be a field.

## Fix

Binding could instead require that the table `t` has the column `k`, which DuckDB prefers to a field.

## Failed attempts

That requirement was written as a field of `Scan`, and withdrawn without a test run: binding does not check the columns of a session's temporary relations or of `information_schema`, so a wrong key could have replaced the refusal.

## Cost

None.

## Tests

`JoinPlanTest.acceptsAKeyOfATableThatHasAJsonColumnOfItsName` is expected to fail.
