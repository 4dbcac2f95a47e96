# A disconnect behind a long pipeline goes unnoticed

- Status: open
- Ids: the rest of liveness-5
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** A client leaves with more than 128 KiB of requests behind its running statement, or 16 KiB on the PostgreSQL port. The statement runs until its end or its timeout.

**Cause.** The end of a TCP stream follows its unread bytes, and [a connection stops reading](pipelined-request-hides-disconnect.md) at that size.

**Why it is not fixed.** Reading on takes unbounded memory, and a higher bound only moves the limit. Closing such a connection would break pipelined uploads and batches.

From TCP's rules, not tested: while the window is closed, the client's host keeps its FIN behind the unsent bytes and answers keepalives, so neither `POLLRDHUP` nor a keepalive reveals it.

**Failed attempt.** `2b9e3e48` wrote to such a client four times a second, so that a reset would fail the next write: `100 Continue` over HTTP, and `ParameterStatus` on the PostgreSQL port.
Both protocols allow these, but [they broke drivers](disconnect-probes-break-drivers.md). It also missed an HTTP stream that had started and then computed without output: an independent tester (a model) saw one run 10 s after the disconnect. It was reverted.

**Tests.** `stopsQueryOfClientThatLeavesBehindALongPipeline` is expected to fail in `AbandonedRequestTest` and, for the PostgreSQL port, in `AbandonedSessionTest`.
