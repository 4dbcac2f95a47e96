# The backlog of a cold start sustained itself in the version check

- Status: fixed

## Symptom

On 32 cores, three times the reference load failed a quarter of its queries for as long as it ran, with a third of the cores idle. After a ramp, the same load had a p99 of 6 ms.

## Cause

Every query ran its own witness round, and wrote to three sockets under their monitors. A thread dump of one node on 8 cores, told that it had 32, at 2,000 queries a second:

| Threads | State |
|--:|---|
| 1,971 | Blocked on the monitor of `WitnessConnection.writeRequest` |
| 1,310 | Sleeping before they repeat a failed round |
| 602 | Waiting for a round |

A contended monitor passes to a virtual thread through the JVM's unblocker thread and the run queue, so it serves far fewer threads a second than an uncontended one.
Each blocked thread had already reserved its share of the connection's 64 KiB in flight, which about 1,970 requests fill. A healthy witness then looked frozen, and rounds failed.
Each was repeated, with more writes to the other witnesses. So a backlog lowered the capacity and raised the load.

## Fix

A node has at most two read rounds in flight, and the next one answers every read that waits (`SharedReads`). A backlog now lowers the cost of a query.
The version check takes no lock: one caller writes the queued requests of all, and the round, the cached head and the dataset hints use atomic updates.

## Tests

`ConcurrentReadTest` requires that 1,000 waiting reads send one request, and that none is answered by a round that began before it.
