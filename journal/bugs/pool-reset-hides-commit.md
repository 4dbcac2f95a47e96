# With asyncpg's pool, a committed write raises the error of the pool's reset

- Status: fixed
- Ids: drivers-1
- Rank: 1
- Found by: an independent tester (a model), testing drivers of the PostgreSQL port

## Symptom

While the catalog had no quorum, `pool.execute` raised `58000`, which means that a retry is safe, for inserts that had committed. The retries stored each row twice.

## Cause

The pool sends `SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;` after each use, and raises its error in place of the statement's result.
The first statement was an ordinary query, which needs the latest version. Overload, or an invalid selector of the session, also failed the script.

## Fix

That `SELECT` is a command of the session, and reads no version. A message with only such commands needs no admission: also `ROLLBACK`, `RESET`, `DEALLOCATE`, `DISCARD ALL`, `CLOSE` and `UNLISTEN`.

## Failed attempts

None.

## Tests

`PooledSessionTest`.

## Cost

A Query message is parsed before its admission, as a Parse message is. Not measured.
