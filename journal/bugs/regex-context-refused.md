# A regular expression for the context of a word is refused

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port

## Symptom

`substring(message FROM '.{0,50}ERROR.{0,50}')` fails with `0A000` for its complexity. `989b95bc` returns PostgreSQL's result.

## Cause

[The search for a longer match](regex-match-extent.md) exceeds its limit of steps.

## Fix

A pattern without alternatives and quantified groups needs no search. Given two matches from one start, the later end of each
atom is a match too, so the first greedy match is the longest. The same holds for the earlier ends and the shortest lazy match.

## Failed attempts

None.

## Cost

None.

## Tests

`ValueSemanticsTest.extractsTheContextOfAWord` failed without the fix. The refused example of `RefusedStatementTest` and the manual,
`.*a.{40}`, now works, and has got an optional group.
