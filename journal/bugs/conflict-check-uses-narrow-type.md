# The conflict check ignored that its commit widens a column

- Status: fixed
- Ids: history-5
- Rank: 3
- Found by: an independent tester (a model), testing histories of tables

**Symptom.** A commit widened `FLOAT` to `DOUBLE`, and deleted by `v * 10 > 1`. It missed a concurrent row that matches only as a `DOUBLE`. With integers, an overflow gave a false conflict.

**Cause.** `TableCheck` evaluated the condition on the published types.

**Fix.** It casts a column to the wider type with which each condition was bound.

**Test.** `WidenedColumnConflictTest`.

**Cost.** None for other commits.
