# A diff to an earlier version missed rows that regain a dropped column

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
After `DROP COLUMN`, `lockstep diff NEWER OLDER` listed a row that has a value in that column only if another change lay near it. Often it counted none.

## Cause
`TablePair.computeScope` skips the files that both versions share. That is right for an added column, which is NULL in them, but not for a dropped one.

## Fix
In that case all rows are compared.

## Failed attempts
None.

## Cost
Such a diff reads the whole table twice.

## Tests
`ReverseDiffTest` failed without the fix.
