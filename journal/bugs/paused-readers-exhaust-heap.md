# Clients that do not read their results exhaust the heap

- Status: fixed
- Ids: liveness-2
- Rank: 1
- Found by: an independent tester (a model), testing liveness

## Symptom

About 175 PostgreSQL sessions, or 400 Arrow streams, that paused on a forwarded result stopped a node with a heap of 1 GiB. The memory budget counted nothing.

## Cause

No buffer between a result and its socket was in the budget: the window of a forwarded page (2 MiB), the batches of `RowPipeline` (up to 9 MiB), the chunks of an HTTP stream, a whole response of up to 256 KiB, and the replica's batch.
A PostgreSQL session also kept up to 512 KiB after a large result.

## Fix

A forwarded result of several batches reserves its window before its first byte goes to the client, or gets `OVERLOADED`. The reservation shrinks to what is queued once the last batch has arrived.
The other buffers only add speed. They have their full size while the budget has room for them, and 16 or 32 KiB otherwise, so they refuse nothing.

## Tests

`AbandonedRequestTest.reservesTheWindowOfForwardedResultThatIsNotRead`, `refusesOnlyLargeForwardedResultsWhileTheBudgetIsFull`, `StreamEndTest.reservesAWholeResponseUntilItIsSent` and `RowPipelineTest`.

## Cost

A node has [at most 89](paused-readers-refuse-commits.md) large forwarded results open per GiB of heap, and refuses further ones. Streams are slower while the budget is full; not measured.
