# Pages fail while all nodes warm up on saturated cores

- Status: open
- Ids: liveness-11, K30
- Rank: 2
- Found by: the developers, and an independent tester (a model), testing liveness

## Symptom

In a `chaos` run with all nine processes on six cores, `token-revocation` followed `catalog-restore`. In 45 s, 49 of 1,588 pages succeeded, while 1,009 commit requests were answered.

## Cause

The guess that DuckDB's processes got no core was wrong. The scheduler refused the pages, although only about a dozen statements waited for a slot.

- A slot was granted to a parked thread, and stayed occupied while that thread waited for a carrier. Commits hold no slot after their first wait, and the retries after the outage
  put about a hundred of their threads into the JVM's run queue. Statements had at most one per core there, and got that share.
- That wait counted as the statement's cost. So short shapes were demoted, and then queued again after each millisecond.

## Fix

A grant that is unused after 4 ms frees its core, and a statement's time starts when its thread runs. One run per row, on four cores of a busy machine:

```sh
taskset -c 0-3 bin/lockstep chaos --dir /tmp/chaos --duration 70s --seed 2 --faults catalog-restore,token-revocation
```

| Build | Pages that succeeded, from 30 to 60 s after the restore |
|---|--:|
| `781fbe73` | 240 of 1,140 |
| With the other changes of [the cold start](../cold-start-capacity.md) | 341 of 1,599 |
| With this fix too, from 25 to 55 s | 1,405 of 1,529 |
| A later build, two more runs | 1,190 of 1,527; 1,354 of 1,628 |

Commits lose CPU time to those pages: 201 requests succeeded in the third row, against 242 and 304. Four cores cannot compile and serve nine cold processes at once: in the first 30 s after the restore, 41 and 84% of the pages of the last two runs still failed.

## Commits

Two cold nodes on two cores got 100 commits and 667 queries a second. `Dispatcher` gave each commit a thread at once, so one that got no carrier was neither answered nor refused.

`RequestQueue` now refuses an HTTP commit from the event loop if its thread has not started within 3 s, and so any other request except probes and `/metrics`.
Its first version also bounded the commits in progress, which [refused ordinary writers](commit-queue-refuses-writers.md). The table is of that version, with one run each on a busy machine:

| | Slowest refusal of a commit | Slowest commit | Short queries that succeeded | Recovery after the load dropped |
|---|--:|--:|--:|--:|
| Before | 6.7 s | 10.9 s | 10 of 100 | 32 s |
| After | 4.2 s | 6.8 s | 10 of 100 | 34 s |

The generator's own retries last 30 s. Commit throughput at the reference load was not measured again.

## What remains

Most queries are still refused, within 3 s. So the guess that unbounded commits cause those refusals is not supported; that load is several times what two cold cores serve.

Nothing but the limit on requests bounds the commits in progress. In a later run on a busy machine, every refusal came within 2.8 s, and the cluster recovered in 33 s. But 3 of 280 commits took 10 to 11.5 s, and none of the 100 queries succeeded.
A session on the PostgreSQL port reads its socket on a virtual thread. While it gets no carrier, its statement is neither read nor refused. A fix needs that port on the event loop.

## Tests

`SlotSchedulerTest.grantsTheSlotAgainWhileItsThreadWaitsForCarrier` and `chargesNoStatementForItsWaitForCarrier`; `RequestQueueTest`.
`CarrierBacklogTest.refusesACommitWhoseConnectionWaitsForACarrier` and `refusesAKeyLookupWhoseConnectionWaitsForACarrier` were expected failures. They also check that a refusal releases the request's permit.
No small test shows the cold capacity, which depends on the compiler and the cores. `SessionBacklogTest` is expected to fail for the wait of a PostgreSQL session.
