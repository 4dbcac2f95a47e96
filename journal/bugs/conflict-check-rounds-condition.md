# Concurrent updates missed their conflict if the condition needed a typed rewrite

- Status: fixed
- Ids: tcore-5
- Rank: 1
- Found by: an independent tester (a model), testing the core

**Symptom.** Four writers sent `UPDATE t SET n = n + 1 WHERE payload.speed > 80` twelve times, for one row with the speed 80.3 in a table without a key. All committed, and left 20 rows with `max(n) = 3`.
A string beside a computed number, as in `abs(amount) < '10.004'`, did the same. Keyed tables and `reads` missed added rows, and other rows conflicted falsely. Release 0.3.0 has the bug too.

**Cause.** A condition that cannot be stored is kept as SQL on one stored row, whose columns are free names. That text does not bind alone, so every rewrite that needs column types was skipped without an error.
The statement compared 80.3 with 80, and the conflict check rounded it first.

**Fix.** `TableSession.bindRowCondition` binds the condition on a row of typed NULLs, so it gets each present and future rewrite of the statement, and then removes that row from the text. If the row cannot be identified, the read counts as the scan's whole filter.
Afterwards the tester's comparison of `SELECT` with the conflict check had no missed conflict in 816 commits on both ports, and no new false one.

**Failed attempt.** Replacing the typed row's text found no match, because DuckDB respells types. An alias now marks it.

**Cost.** Such a statement runs its type checks twice. Not measured.

**Test.** `TypedConditionConflictTest`.

**Stored results.** Concurrent commits could miss their conflict if a condition compared a JSON value with a number, as in `payload.speed > 80`, or a string with a computed number. Updates were lost, and in a table without a primary key their rows were multiplied. Look for duplicates in the tables that such `UPDATE`s wrote.
