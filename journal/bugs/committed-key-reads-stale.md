# A PostgreSQL transaction whose key has committed reads an old version

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the PostgreSQL port

## Symptom

A regression of the fix in `postgres-retry-refused.md`, never released. A job committed `n = 90` with the key in its connection options.
SQLAlchemy then read `n = 100` on another connection, without an error. A session could also miss its own commit: after it had set the same
key again, or after a mismatch of another key. And asyncpg could not prepare an INSERT into the table that the session's key had created.

## Cause

After `BEGIN`, a query took a committed key for a retry, and read the version before that commit. Only `COMMIT` reported the mistake, but
SQLAlchemy and connection pools end a read with `ROLLBACK`, and the client has used the rows by then.

## Fix

Only a write chooses the version of a replay, so a transaction that starts with a query reads the latest version. The session's record of
finished keys is deleted. Outside a transaction, a write is described on the latest version.

A transaction that starts with a write under a committed key still reads the version before that commit and its own writes. It gets a notice and
0 as each row count, and commits only if its writes equal the committed ones.

## Failed attempts

None.

## Cost

As in the last release, a retry that starts with a query sees its earlier commit. If it computes other values from that, it fails with `22L01`,
which names the commit and says not to repeat the job.

## Tests

`RetryTest.readsTheLatestVersionBeforeAnyWrite` and `describesALoneWriteOnTheLatestVersion` failed without the fix.
`namesTheCommitIfAWriteIsComputedFromAFirstQuery` shows the cost.
