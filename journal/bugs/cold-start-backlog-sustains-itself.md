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

The reproduction is `bench --scale 0.3 --query-rate 6667` from a cold start, with every process on 8 cores and `-XX:ActiveProcessorCount=32`. Each build ran once, on a busy machine:

| Build | Failed queries in the sixth 10 s | Median and p99 then |
|---|--:|---|
| `1439f83f` | 5,236 | 5,120 ms, and the timeout |
| With this fix and the [event loop](../event-loop.md) | 0 | 1.2 and 9.4 ms |

The fixed build still failed 38,000 requests in the first 40 s. In a second run, its queues were short and its cores 99% busy during that time.
Two earlier runs of `1439f83f`, on a less busy machine, had recovered after about 40 s, so this one pair does not prove the gain.
