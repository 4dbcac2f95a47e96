# A node that gets more requests than it can refuse answers late

- Status: open
- Ids: overload-2, N14, liveness-10, K57
- Rank: 3
- Found by: independent testers (models), testing overload and liveness

## Symptom

Three query nodes, each on one core that other processes also used, were offered 8,000 queries a second for 30 s, with at most 18,000 in flight.
Counted from each request's start, refusals had a median of about 3 s, a p99 of 6 s and a maximum of 8.2 s. The generator lagged by at most
0.9 s, so most of the delay was the nodes'. One such node without peers answered or refused 2,667 a second within 0.2 s. Each ran once.

## Cause

The [early refusal](overloaded-node-answers-late.md) ran on the connection's virtual thread, which waited in the queue that it is
meant to shorten. Nothing bounded that queue except the number of connections.

## Fix

An [event loop](../event-loop.md) reads requests and refuses them without a thread. Above about 15,000 refusals a second on one core they are still late:
at 22,000 offered, their p99 was 1.9 to 9.8 s.

The loop still lost the core between its rounds. It refilled the queue before it refused anything, and only waiting refusals paused the queries, so 50 ms of them ran for each round of reads.
Now each request that arrives at a nonempty queue counts too, until the loop has read all ready sockets. On one core of a busy machine, alternating in one process for 10 s each:

| Offered/s | | Capacity | Answers/s | Refusal p50 / p99, ms |
|--:|---|--:|--:|--:|
| 18,000 | Before | 3,990; 5,071 | 3,804; 3,548 | 1,329 / 2,538; 1,366 / 2,556 |
| 18,000 | After | 5,688; 5,548 | 3,340; 3,573 | 49 / 368; 34 / 233 |
| 25,000 | After, under a profiler | | 1,809 | 810 / 1,551 |

Five times the capacity still failed, with refusals after 3.5 s. The loop now starts the queries itself, in [batches](../query-batches.md), and writes each refusal at once.
At up to 30,000 requests a second, the median refusal takes 3 to 33 ms, and the p99 0.1 to 0.4 s. A request still costs the loop 12.5 µs, so refusals must become late below 80,000 a second; that was not measured.

On a contended core, the kernel gives a loop no more than any other thread. With 15,000 clients beside 16 busy loops, refusals had a median of 6 to 12 s, and the node recovered in 14 s.
Connections beyond 512 for each loop, and new ones of a [starved node](started-queries-fill-heap.md), now go to at least seven spare loops (`ConnectionLoops`). A separate thread accepts connections.
In two runs on a busy machine, the median was then 1.2 and 1.4 s, and the node recovered in 2 s.

## What remains

In those runs, 0.2 and 9% of the responses still took over 5 s, and the slowest 5.9 and 10.3 s. Requests wait unread in their sockets, for their number divided by the loops' rate, and each timeout starts at the read.
The server accepts any number of connections. A limit would move the wait into the kernel's queue of connections, unless it closed them without a 429; it has not been tried.

## Failed attempts

None.

## Cost

One thread that accepts, and the selectors of the spare loops. With more than 512 connections for each loop, rounds are shorter and so less efficient; that was not measured.

## Tests

`CarrierBacklogTest.refusesAQueryWhoseConnectionWaitsForACarrier` occupies all carriers instead of sending a flood, and expects a refusal.
`QueryQueueTest.startsOneBatchForEachRoundOfTheEventLoop` and `shortensAQueueThatAFloodHasFilledAtOnce` cover the batches, and `ConnectionLoopsTest` the spare loops.

`RefusalBacklogTest` is expected to fail. On a whole core, a delay of 5 s needs about 400,000 waiting requests, so it makes each refusal take 20 ms of the loops' time.
Of 300 requests that wait in their sockets, the last then gets its 429 after 6 s or more.
