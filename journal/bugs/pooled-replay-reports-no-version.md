# Through PgBouncer, a replay does not report `lockstep.committed_version`

- Status: fixed
- Ids: drivers-5
- Rank: 3
- Found by: an independent tester (a model), testing drivers of the PostgreSQL port

## Symptom

A keyed write was repeated by new clients of one pooled connection. Only the first got the version.

## Cause

A ParameterStatus was sent only for a value that differed from the connection's last one. `DISCARD ALL` also kept the previous client's versions.

## Fix

Every commit and replay sends the status. `DISCARD ALL` clears `lockstep.committed_version` and `lockstep.read_version`.

## Failed attempts

None.

## Tests

`PooledSessionTest.reportsTheVersionOfEachReplay` and `discardsTheVersionsOfThePreviousClient`.

## Cost

One more message after a repeated replay.
