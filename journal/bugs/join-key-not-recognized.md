# A join whose key has two spellings compares all pairs of rows

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

A join on `(k = j AND ...) OR (a.k = j AND ...)` compared all pairs of rows, without a wrong answer. This was a part of the rest of [unsimplified-join-condition.md](unsimplified-join-condition.md); [the other](shared-cross-product-not-filtered.md) is open.

## Cause

`ImpliedJoinKeys` compares names before they are bound, and `k` need not be `a.k`.

## Fix

`QualifiedJoinKeys` looks for keys in a copy of the condition in which `k` is `a.k`. It does so only where both must be one column: `a` is one of the condition's own FROM items, no other visible item and no column
has that name, and no join has `USING` or is `NATURAL`. The written condition stays, so an ambiguous `k` is still refused.
A tester of this fix (a model) found a lost row where `COLUMNS`, `unnest` or `PIVOT` generated a struct column `a`. A statement with one of those gets no such key;
three cases of `JoinPlanTest.impliesNoKeyBesideGeneratedColumnNames` failed without that.

## Failed attempts

None.

## Cost

A statement whose `OR` implies a key with both spellings is refused if one of its tables has a JSON column with the qualifier's name, since `a.k` could be a field. Where a name is in doubt, the join still compares all pairs.

## Tests

The first case of `JoinPlanTest.hashesAJoinWhoseKeyHasTwoSpellings` failed without the fix. `impliesNoKeyFromSpellingsOfDifferentColumns` and `refusesAKeyThatMayBeAFieldOfAStoredColumn` are its controls.
At first, an `OR` without a key was refused too; `acceptsTwoSpellingsThatImplyNoKeyBesideAColumnWithFields` failed then.
