package dev.lockstep.query.engine;

import dev.lockstep.query.QueryConfig;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** The cores that the Java executor's statements share, and its counters. Thread-safe. */
final class ExecutorResources {
  final LongAdder statementCount = new LongAdder();
  final LongAdder fallbackCount = new LongAdder();
  final long maxStatementBytes;
  final int coreCount;

  /** The running statements and their workers. */
  final AtomicInteger threadCount = new AtomicInteger();

  ExecutorResources(QueryConfig config) {
    this.maxStatementBytes = config.executorMemoryBytes();
    this.coreCount = config.threadCount();
  }
}
