# Internal calls: frames instead of gRPC

**Problem.** On a one-core machine that only forwarded 20 queries a second, gRPC's event loop had 35% of the samples, and starting calls
10% more. On the sequencer the loop had 23%. Each node also pinged every other one every 15 s to keep the network path alive:
126 calls a second, sent or answered, at 950 nodes.

| Option | Outcome |
|---|---|
| Tune gRPC: a fixed window, no bandwidth pings | Not built. The profile was headers, streams and write queues, which would remain. |
| Blocking sockets, a platform thread each, as for [witnesses](witnesses.md) | Not built: 1,900 threads on every node |
| Blocking sockets on virtual threads | Not built. Busy carriers would delay pings, so an overloaded node would seem dead, and a write to a frozen peer blocks. |
| Fewer links, by placing replicas on a subset of the nodes | Not built. It gives up the other nodes' caches. |
| **Length-prefixed frames on Netty**, which ZooKeeper already brings | Chosen |

The table has the CPU time of client and server together, in one JVM with C1 only and one event loop, over 950 connections.
Ranges are from three alternating runs on a busy machine. gRPC is in `881e1d7e`, and frames are in `bd1ca027`.

| | gRPC | Frames |
|---|--:|--:|
| A call of 500 bytes, µs | 360-560 | 100-200 |
| A call of 100 kB, µs | 620-690 | 270-380 |
| A new connection, ms | 7.1-7.5 | 1.3-1.7 |
| Heap for both ends of a connection, KiB | 23 | 6 |
| Start and first call, s | 1.3-1.5 | 0.8-0.9 |

The cost is our own code for three things that HTTP/2 had:

- **No head-of-line blocking.** Frames over 16 KiB are sent in fragments, and small frames of other calls pass between them.
- **Flow control.** A stream has a window of 2 MiB, which its reader refills. A stalled reader blocks only its own stream.
- **Cancellation and deadlines.** A frame that is still queued is dropped, so a slow peer's queue is bounded by the calls in flight.

**Idle links** now use TCP keep-alive probes every 20 s, which wake no thread. A node pings only the peers to which it has no connection.

**Views.** At 950 nodes and 600 datasets a view has 12.5 kB and takes 3 to 4 ms to parse. All nodes used to read it within 100 ms, from
the machines that also run the witnesses. They now spread their reads over 1 ms per member. That gain was not measured.
