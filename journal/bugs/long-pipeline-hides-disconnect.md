# A disconnect behind a long pipeline goes unnoticed

- Status: fixed
- Ids: the rest of liveness-5
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** A client left with more than 128 KiB of requests behind its running statement, or 16 KiB on the PostgreSQL port. The statement ran until its end or its timeout.

**Cause.** The end of a TCP stream follows its unread bytes, and [a connection stops reading](pipelined-request-hides-disconnect.md) at that size.

**Fix.** Such a connection writes about four times a second: `100 Continue` over HTTP/1.1 until the response starts, and a `ParameterStatus` with the constant `server_encoding` on the PostgreSQL port.
Both protocols allow these at any time. The host of a closed socket answers with a reset, so the next write fails.

**Failed attempts.** None. Rejected on paper: reading on takes unbounded memory, and closing the connection would break pipelined uploads and batches.

**Cost.** A client with such a pipeline behind a slow statement must skip these messages, as its protocol requires. Once an HTTP stream has started, no interim response may follow, so its own next writes reveal the disconnect.

**Tests.** `AbandonedRequestTest.stopsQueryOfClientThatLeavesBehindALongPipeline` was an expected failure. `AbandonedSessionTest` has the stage `RUNNING_QUERY_BEFORE_LONG_PIPELINE`, and both have `answersLongPipelineOfClientThatStays`.
