# A bound portal sees the writes that follow its Bind

- Ids: postgres-7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

An asyncpg cursor returned no rows if a DELETE came between its opening and its first fetch.

## Cause

A portal started at its first Execute.

## Fix

Each write first starts all query portals that are only bound. If one fails to start, its own Execute reports the error.

## Failed attempts

None.

## Cost

Such a query starts even if the client never executes it.

## Tests

`ProtocolTest.hidesLaterWritesFromABoundPortal` failed without the fix. The reproduction holds.
