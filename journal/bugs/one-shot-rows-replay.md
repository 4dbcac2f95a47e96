# The Java client reports other rows of a one-shot Iterable as a replay

- Ids: clients-2
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

With the manual's Spark recipe, a job that ran again under a committed key with other rows, but as many, returned `replayed=true`. A rerun after a conflict
also committed no rows from an `Iterable` that was created outside the body.

## Cause

`StagingHandle` hashed the rows in a second pass, after staging had consumed the iterator. Nothing noticed a consumed iterator.

## Fix

`RowSource.readWithFingerprint` lets `MemoryRows` hash the rows as they are staged. The digest of a list is unchanged. `IterableRows` refuses an
`Iterable` or iterator that is empty after a pass with rows, or that does not start again at its first row after an incomplete pass.

## Failed attempts

None.

## Cost

One pass fewer. A key that the previous client committed from a one-shot `Iterable` no longer replays, but throws `IDEMPOTENCY_KEY_REUSED`.

## Tests

`OneShotInputTest`: all but the control `commitsInputThatEachRunOpens` failed without the fix. The reproduction holds.
