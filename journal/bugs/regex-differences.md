# Character classes matched only ASCII, and a non-greedy quantifier beside `|` matched other text

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

Removing `[^[:print:]]` deleted every accented letter, `\W` matched Thai and Devanagari vowels, and the
classes of `SIMILAR TO` were ASCII. `<.*?>|x` matched less than in PostgreSQL.

## Cause

`Regex` mapped only some classes, and `SIMILAR TO` bypassed it. In PostgreSQL an alternation is always greedy.

## Fix

`print`, `graph`, `punct`, `cntrl` and `alpha` follow the locale `C.UTF-8`, also in `SIMILAR TO`. Extracting
or replacing with a non-greedy quantifier and `|` is refused. Two differences are
[open](regex-match-extent.md).

A second tester found that this also refused `x=(.*?)(&|$)`, which `989b95bc` answered correctly. A group after the non-greedy quantifier is accepted again if its
alternatives have one length or are `$` (`RefusedStatementTest.extractsLazilyUpToAlternativesOfOneLength`, which failed first).

## Failed attempts

None.

## Cost

`\w` and the letter classes become longer patterns; not measured.

## Tests

The cases under "Character classes beyond ASCII" in `testing/postgresql/cases/rewrites.sql` differed from
PostgreSQL 15 without the fix. `RefusedStatementTest.refusesAndChangesNothing` has the alternation, and failed
too.
