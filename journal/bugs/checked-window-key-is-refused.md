# `rank() OVER (ORDER BY sum(speed))` is refused on the PostgreSQL port

- Status: fixed
- Rank: 3
- Found by: an independent tester (a model), testing SQL on both ports

**Symptom.** A window key with a range check, such as arithmetic on doubles or a cast of text, failed with `window expressions cannot be volatile`.

**Cause.** The checks call DuckDB's `error`, which is volatile.

**Fix.** In a window's definition, a failing cast of the message raises the error, with the same SQLSTATE. Dropping the checks there would have sorted by an infinity where PostgreSQL fails.

**What remains.** Such an expression still cannot be reused by its alias in the same select list, which only DuckDB's dialect allows.

**Cost.** None.

**Tests.** The cases with such keys in `rewrites.sql` and `errors.sql`.
