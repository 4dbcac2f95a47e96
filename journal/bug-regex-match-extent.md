# A regular expression can extract other text than in PostgreSQL

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the PostgreSQL port
- Known issue: On the PostgreSQL port, a regular expression extracts less than the longest match if a repetition can consume the start of an optional group after it, and a repeated group keeps captures of earlier repetitions.

## Symptom

`\d*(?:\d\.\d)?` extracts `12` from `12.5`, and `(?:(a)|(b))+` keeps the capture of an earlier repetition.

## Cause

RE2 returns the first match in the order of preference, and PostgreSQL the longest. `Regex.checkMatchLength`
detects that only for alternatives and mixed quantifiers.

## Fix

It needs an engine with the rules of POSIX, or a test for overlap between a repetition and an optional group
after it that spares ordinary patterns. Not attempted, for lack of time.

## Failed attempts

None.

## Cost

None.

## Tests

`KnownDifferenceTest.extractsTheLongestMatch` and `KnownDifferenceTest.capturesOnlyTheLastRepetition` are
expected to fail.
