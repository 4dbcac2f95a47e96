# A query with a pipelined request behind it survives its client

- Status: fixed
- Ids: liveness-5
- Rank: 3
- Found by: an independent tester (a model), testing liveness

## Symptom

A client sent a long query and a second request, and closed the connection. The query still ran 20 s later.

## Cause

Only a read reveals that a client has left, and the connection stopped reading at the first pipelined message.

## Fix

It reads until 128 KiB of pipelined requests wait. Beyond that, TCP itself holds the end of the stream back behind the unread bytes, so the statement ends at its timeout.

## Test

`AbandonedRequestTest`, stage `RUNNING_QUERY_BEFORE_PIPELINED_REQUEST`.

## Cost

A connection can hold 128 KiB more. A client that shuts down its output after several pipelined queries now cancels all of them, and not only the last.
