package dev.lockstep.duckdb.child;

import dev.lockstep.duckdb.protocol.Message;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Measures the CPU time of the thread that creates it. Thread-safe. */
final class RequestCpuTimer {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long threadId = Thread.currentThread().threadId();
  private final long startNanos = THREADS.getThreadCpuTime(threadId);

  /** Ends {@code message} with the CPU time so far. Every message of a result has it. */
  Message appendCpuTime(Message message) {
    return message.writeLong(THREADS.getThreadCpuTime(threadId) - startNanos);
  }
}
