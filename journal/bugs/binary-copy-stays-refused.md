# A valid binary COPY gets 40001 on every retry

- Status: open
- Ids: retest-late-3
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the PostgreSQL port

**Symptom.** A session describes a table, copies into it, and creates it again with another type. Its next binary `COPY` is refused until it describes the table again or reconnects. Release 0.3.0 accepts it.

**Cause.** The description that [guards a binary COPY](binary-copy-reinterprets-values.md) outlived that COPY and the session's own DDL.

**Fix.** The session's own DDL on the table discards the description, unless its statement is still prepared under a name. A COPY is also accepted if its values show that the client has not used the description: one has another length than the described type. A zero byte in place of text [is no such proof](binary-copy-reinterprets-zero-byte.md).

**What remains.** With that statement still prepared and values that fit both types, no fix is possible. A driver that encodes with its cached description sends the same messages as a client that knows the new type, and accepting them stores 1500 as 4654311885213007872.

**Tests.** `ConcurrentCopyTest.ignoresAClosedDescriptionFromBeforeTheSessionsOwnDdl`, `ignoresADescribedTypeOfAnotherLength` and `ignoresADescriptionThatTheValuesContradict`, which failed without the fix. `ignoresADescriptionFromBeforeTheSessionsOwnDdl` is expected to fail, because pgjdbc keeps the statement; `keepsTheDescriptionOfAStatementThatTheDriverCaches` is its counterpart.
