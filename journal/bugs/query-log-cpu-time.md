# The query log's CPU time included waits

**Symptom.** `cpu_ms` was 53,579 for a parallel query that used 21 CPU seconds on a shared machine.

**Cause.** The JVM reports no CPU time for virtual threads, so the Java executor added up the elapsed time of the statement's thread and of its workers. That included the statement's own wait for its workers, waits for locks, and every moment in which the kernel had given the core to another process.

**Fix.** The wait for workers is subtracted, and `CpuTimer` reads the CPU clock of the carrier thread between checkpoints.
A reading is a system call of 0.8 µs here, which would cost a worker 1.6% at one yield per 100 µs. So a worker measures one of eight short quanta, and the statement's own thread starts after 1 ms: a dashboard query makes no call.

The first attempt scaled the *stalled* time of the sampled quanta by eight, and reported 0 ms for queries of 20 CPU seconds. The likely cause is that the kernel ends an expired time slice in that very system call, so the samples held most preemptions. Scaling their CPU time has no such bias.

| A parallel join on two cores | Elapsed ms | `cpu_ms` | CPU ms of all carrier threads |
|---|--:|--:|--:|
| Alone, three runs | 3,877 to 5,871 | 6,118 to 8,368 | 6,740 to 9,230 |
| Beside four busy loops, three runs | 8,720 to 10,676 | 6,067 to 7,106 | 7,130 to 8,240 |

Each run is 9 to 15% below the carriers' total, which includes the scheduler and the node's other work.
Tenants' shares still count elapsed time, which is what a tenant takes from the others.

**Test.** `CpuTimerTest`. DuckDB's statements still count only the thread that serves their session.
