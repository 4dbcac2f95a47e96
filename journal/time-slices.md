# Wake-up latency and time slices

The generator's own p99 (`stub_query`) was 2 to 3.4 ms, and hid the engine's. Its code is not the cause: its p50 is 0.3 ms.
All figures are from a virtual machine with 32 AMD EPYC cores and Linux 6.18, at the reference load, with three quarters of the cores idle.

## The cause

An unrelated process that only sleeps for 2 ms woke 1.1 to 1.8 ms late at its p99, and 3.3 to 3.9 ms at its p99.9. The kernel queues a woken thread
behind a running one although cores are idle. This guest kernel is configured to pack threads onto few virtual CPUs, so other machines may show less of it.
A one-core node has the same problem on any kernel.

| Generator, one run each | `stub_query` p99, ms | `query` p99, ms |
|---|--:|--:|
| Unchanged (the host was busy) | 3.4 | 9.3 |
| A fixed, pre-touched heap | 2.3 | 5.6 |
| The same without C2 | 2.6 | 5.5 |
| Those three under `chrt -f 1` (`SCHED_FIFO`) | 1.2, 0.5, 0.6 | 5.6, 5.4, 5.3 |

A real-time policy brings the generator below 1 ms, but needs a privilege, and did not lower the query p99. So the generator's tail was not what set that p99.

## Options without a privilege

A C probe had 8 threads that sleep for 2 ms and work for 0.2 ms, beside 40 that work for up to 7 ms and sleep for up to 40 ms. Six runs:

| Short tasks | Long tasks | Wake-up delay p99, ms |
|---|---|--:|
| Default | Default | 2.2 to 2.5 |
| Nice -15 (privileged) | Default | 2.2 to 2.6 |
| Default | Nice 19, or `SCHED_BATCH` | 2.1 to 2.7 |
| A slice of 1 ms | Default | 1.0 to 1.2 |
| A slice of 0.1 ms | Default | 0.28 to 0.31 |
| Default | A slice of 100 ms, or `SCHED_IDLE` | 0.13 to 0.15 |
| `SCHED_FIFO` (privileged) | Default | 0.08 to 0.09 |

## The probe did not predict the real system

The guess that short slices would fix the generator was wrong. With them on its query threads, three alternating runs had a `stub_query` p99 of
2.4, 1.6 and 2.2 ms, against 3.4, 2.0 and 2.3. Short slices for the servers' carrier, RPC and witness threads, switched every 10 s, showed no gain either.

Policies for all threads of all processes were then switched every 5 s. Foreground threads were carriers, event loops, witnesses and the generator's
query threads. Each figure is the median of four intervals' p99s, for three runs. The first variant always came first, so it has more of the warm-up.

| Foreground; background | `query` p99, ms | `stub_query` p99, ms |
|---|--:|--:|
| Default; default | 7.9, 5.4, 4.9 | 2.1, 2.8, 1.7 |
| Default; 100 ms | 4.9, 4.5, 4.1 | 1.9, 1.4, 1.9 |
| 0.1 ms; 100 ms | 4.0, 4.0, 4.2 | 1.7, 2.1, 1.9 |
| Default; `SCHED_IDLE` | 3.8, 4.3, 4.0 | 1.6, 3.0, 1.5 |

Even idle-priority background threads leave most of the delay, so it arises between foreground threads. The likely source, not proven, is that the
carriers also parse commits and follow them, for milliseconds at a time.

## A generator that does not sleep

Queries are now encoded before their scheduled time, and one spinning thread writes them and polls their sockets. The p99 of its lateness is 31 µs for the send and 40 µs for
the response, against 920 and up to 1,894 with sleeping threads. It costs a core, and needs no privilege. The lower bound for a stale read is taken at the write, not at the encoding.

`stub_query` still has a p99 of 3 ms. That is now the one wake-up of the stub's thread, and so the floor for any server that sleeps on this kernel.
A sleeping sender used to hand its core to the server: the p99 until a node's loop has read rose from 1.6 to 2.8 ms.

## The scheduler trace

`perf record -e sched:sched_switch -e sched:sched_waking` over 4 s confirmed the suspicion. An HTTP loop woke after 48 µs at the median and 1,958 at the p99.
Of about 300 wake-ups above 0.5 ms, 201 followed a carrier on the same core and 40 a thread of the generator. An idle core was not among the nine most common causes.
The trials above gave carriers and loops the same slice, so neither preempted the other.

Event loops and witness threads now request the short slice, on four or more cores. Switched every second in one run, with about 6,100 queries each:

| Slices, µs | Until the loop has read, p99 | Witness writes, median query | Query p50 / p99 |
|---|--:|--:|--:|
| Default | 2,853 | 134 | 1,028 / 4,515 |
| **Short for loops and witnesses** | 1,757 | 181 | 1,076 / 4,231 |
| And 20 ms for carriers, compaction, C2 and ZGC | 1,592 | 171 | 1,029 / 3,750 |

The gain at the loop is clear. That of the whole query is within the noise, and the median pays, probably because a witness on the same machine preempts its sender.
The third row deserves repeated runs under overload, where a query could wait for a whole long slice. It is not built.
