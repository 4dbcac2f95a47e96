# One table's long conflict checks stalled those of all datasets

- Status: fixed
- Ids: none; it came with 74e28949, which is in no release
- Rank: 3
- Found by: an independent tester (a model), reading the core's conflict checks

**Symptom.** Six commits with an old base, behind 30 deletes of 15,000 values each, took 20 s each on a loaded machine. A commit to another dataset, with two such deletes, took 123 s beside them and 1.8 s alone.

**Cause.** To bound memory, a node ran one windowed search at a time, from its first window to its last.

**Fix.** The node's permit covers one window. The searches of a table queue for a permit of that table first, so each table has at most one window waiting.

**No bug.** The check ignores cancellation, because a write that has reached the sequencer completes, as the manual says.

**Test.** `LargeHistoryTest.searchesAnotherTableBetweenTwoWindows`.

**Cost.** None in memory. Searches of one table still wait for each other, for up to a minute.
