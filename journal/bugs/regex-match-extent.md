# A regular expression can extract other text than in PostgreSQL

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`\d*(?:\d\.\d)?` extracts `12` from `12.5`, and `(?:(a)|(b))+` keeps the capture of an earlier repetition.

## Cause

RE2 returns the first match in the order of preference, and PostgreSQL the longest. `Regex.checkMatchLength`
detects that only for alternatives and mixed quantifiers.

## Fix

Both forms are refused. `RegexAutomaton` builds an automaton of the pattern, and of each capture group, and searches it for a text on which the
first match ends elsewhere than the longest, or the shortest for lazy quantifiers. So a pattern whose parts overlap harmlessly, such as `\d*\.?\d+`, still works.
If only the whole of a greedy pattern can differ, the error is raised for a text in which the match ends before the text does.
Its alphabet is ASCII, the pattern's own characters and six others. `Regex.checkCapture` refuses to read a capture that a repetition around it can omit, or whose repetitions can divide the text in several ways.

## Failed attempts

None.

## Cost

The search runs in each translation of an extracting pattern, and refuses one that needs over 5 million steps, such as `.*a.{40}(?:bc)?`. Not measured.
It [also refused simple patterns](regex-context-refused.md).

## Tests

Six cases of `RefusedStatementTest.refusesAndChangesNothing`, which all fail at `9f13285c`. The last case of `rewrites.sql` has ordinary patterns that must work.
