# The comparison with PostgreSQL could block itself in a COPY

- Status: fixed
- Rank: 3
- Found by: the comparison with PostgreSQL, `bin/test-postgresql --seed 41005 --rounds 8`

**Symptom.** PostgreSQL cancelled a `COPY` and a `DELETE` of two written cases after 30 s, which failed the run.

**Cause.** The `COPY` waited for a key that another thread's transaction had inserted. psycopg's `get_result` holds Python's interpreter lock, so that thread could not roll back, and no other thread could release its row locks either.

**Fix.** The session waits for the socket before it takes the result. The cases, the timeout and the comparison are unchanged.

**Failed attempts and cost.** None.

**Test.** None in the project, since the fault was in the test. Two sessions that insert one key, the second by `COPY`, timed out without the fix and finish with it.
