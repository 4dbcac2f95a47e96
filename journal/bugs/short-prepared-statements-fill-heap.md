# Many short prepared statements filled the heap

- Status: fixed
- Ids: tcore-3
- Rank: 2
- Found by: an independent tester (a model), testing the core

**Symptom.** About 200 sessions with 9,000 prepared `ROLLBACK` statements each ended a node of 512 MiB with `OutOfMemoryError`. The same script with a bare `SELECT 1` did so too.

**Cause.** [An earlier fix](session-share-precedes-its-limit.md) charged nothing for any number of short cleanup statements. Other statements were charged by their text alone, which is a tenth of a short one's objects.

**Fix.** Each statement is charged 256 bytes more. A cleanup statement goes uncharged only if the budget refuses it, and only the unnamed one and 16 named ones of a session.

**Cost.** The sessions' memory holds fewer short statements.

**Tests.** `SessionResourceTest.boundsPreparedCleanupStatementsWhileSessionMemoryIsFull` and `NamedObjectsTest.chargesShortStatementsForTheirObjects`.
