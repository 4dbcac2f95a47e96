# A valid binary COPY gets 40001 on every retry

- Status: open
- Ids: retest-late-3
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the PostgreSQL port

**Symptom.** A session describes a table, copies into it, and creates it again with another type. Its next binary `COPY` is refused until it describes the table again or reconnects. Release 0.3.0 accepts it.

**Cause.** The description that [guards a binary COPY](binary-copy-reinterprets-values.md) outlives that COPY and the session's own DDL. The guard stays, because the bug that it fixed stored wrong values.

**Fix left to try.** Discard the description after the session's own DDL. A driver may reuse a cached one, so a finished COPY is not enough.

**Test.** `ConcurrentCopyTest.ignoresADescriptionFromBeforeTheSessionsOwnDdl` is expected to fail.
