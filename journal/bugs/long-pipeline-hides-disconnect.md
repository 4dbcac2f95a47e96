# A disconnect behind a long pipeline goes unnoticed

- Status: open
- Ids: the rest of liveness-5
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** A client leaves with more than 128 KiB of requests behind its running statement, or 16 KiB on the PostgreSQL port. The statement runs until its end or its timeout.

**Cause.** The end of a TCP stream follows its unread bytes, and [a connection stops reading](pipelined-request-hides-disconnect.md) at that size.

**Why it is not fixed.** Reading on takes unbounded memory, and a higher bound only moves the limit. Closing such a connection would break pipelined uploads and batches.

**Test.** `AbandonedRequestTest.stopsQueryOfClientThatLeavesBehindALongPipeline` is expected to fail.
