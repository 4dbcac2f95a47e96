# A revocation takes over 10 s on a saturated node

- Status: fixed

## Symptom

In `lockstep chaos` on busy cores, `DELETE /v1/tokens/{id}` exceeded the test's timeout of 10 s, once in `query-cancel`. At `50c29588` it did so in `many-tokens`, at a load average of about 150 on 32 cores.

## Cause

A revocation makes about ten catalog and store requests in sequence. They ran on virtual threads, which wait for the node's whole run queue after each wake-up, and a hedged store request needs several wake-ups.
Timestamps between the steps showed 0.3 to 3 s for each, and 5.4 to 6.7 s for a batch. A request waits for the running batch and then for its own.

In a new cluster, the warm-up added to that queue. It looked for real queries only between its rounds, and on saturated cores its last round ended 80 s after they began.

One guess was wrong: that the nodes' [raised niceness](serial-section-starves.md) starved them. Each process had its own scheduler autogroup, so it had no effect between processes.

## Fix

The batches of the access log, and their store requests, run on platform threads (`UrgentTasks`). The warm-up looks for real queries before each of its own.
The kernel's run queue, and a slow store or catalog, still delay a revocation.

## Tests

`AccessLogTest.writesChangesOutsideTheRunQueueOfVirtualThreads`, `HedgerTest` and `WarmUpTest.endsSyntheticRoundOnceClientsSendQueries`.
