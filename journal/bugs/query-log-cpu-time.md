# The query log's CPU time included waits

**Symptom.** `cpu_ms` was 53,579 for a parallel query that used 21 CPU seconds on a shared machine.

**Cause.** The JVM reports no CPU time for virtual threads, so the Java executor added up the elapsed time of the statement's thread and of its workers. That included the statement's own wait for its workers, waits for locks, and every moment in which the kernel had given the core to another process.

**Fix.** The wait for workers is subtracted. `CpuTimer` reads the CPU clock of the carrier thread between two checkpoints, and subtracts the time in which the thread did not run.
A reading is a system call of 0.8 µs here, which would cost a worker 1.6% at one yield per 100 µs. So workers measure every eighth quantum and scale it, and the statement's own thread starts measuring after 1 ms: a dashboard query makes no call.
Tenants' shares still count elapsed time, which is what a tenant takes from the others.

**Test.** `CpuTimerTest`. DuckDB's statements still count only the thread that serves their session.
