package dev.lockstep.query.engine;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.common.TenantShare;
import dev.lockstep.query.QueryConfig;
import dev.lockstep.query.fragment.FragmentMetrics;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** The cores that the Java executor's statements share, and its counters. Thread-safe. */
final class ExecutorResources {
  private static final long SHORT_STATEMENT_PERIOD_NANOS = 100_000_000;
  private static final long SERVING_PERIOD_NANOS = 1_000_000_000;

  /** Spares the cores a write to one cache line for each statement. */
  private static final long RESOLUTION_NANOS = 1_000_000;

  final LongAdder statementCount = new LongAdder();
  final LongAdder fallbackCount = new LongAdder();
  final FragmentMetrics fragmentMetrics = new FragmentMetrics();
  final long maxStatementBytes;
  final int coreCount;

  /** The running statements, without their workers. */
  final AtomicInteger threadCount = new AtomicInteger();

  /** The tenant of each statement that has workers. */
  private final Multiset<TenantShare> parallelStatements = ConcurrentHashMultiset.create();

  private volatile long lastShortStatementNanos = System.nanoTime() - SERVING_PERIOD_NANOS;

  ExecutorResources(QueryConfig config) {
    this.maxStatementBytes = config.executorMemoryBytes();
    this.coreCount = config.threadCount();
  }

  /** Records that a statement has started its first worker (1), or that its last has ended (-1). */
  void addParallelStatements(TenantShare tenant, int count) {
    if (count > 0) {
      parallelStatements.add(tenant);
    } else {
      parallelStatements.remove(tenant);
    }
  }

  /**
   * Returns how many workers a statement may run. The cores without a statement are divided equally
   * among tenants, and then among their statements.
   */
  int computeWorkerLimit(TenantShare tenant, boolean hasWorkers, boolean isBesideShortStatements) {
    // A request wakes several threads before it counts as a statement, and each needs an idle core.
    int usableCount = isBesideShortStatements ? coreCount / 2 : coreCount;
    int ownCount = parallelStatements.count(tenant);
    int tenantCount = parallelStatements.elementSet().size() + (ownCount == 0 ? 1 : 0);
    int shareCount = Math.max(1, tenantCount * (ownCount + (hasWorkers ? 0 : 1)));
    return Math.max(0, usableCount - Math.max(1, threadCount.get())) / shareCount;
  }

  /** Records the end of a statement that had no workers. */
  void recordShortStatement(long nowNanos) {
    if (nowNanos - lastShortStatementNanos > RESOLUTION_NANOS) {
      lastShortStatementNanos = nowNanos;
    }
  }

  boolean isServingShortStatements() {
    return System.nanoTime() - lastShortStatementNanos < SERVING_PERIOD_NANOS;
  }

  /** Returns whether such a statement has ended recently, and after {@code startNanos}. */
  boolean hasShortStatementSince(long startNanos, long nowNanos) {
    long lastNanos = lastShortStatementNanos;
    return lastNanos - startNanos > 0 && nowNanos - lastNanos < SHORT_STATEMENT_PERIOD_NANOS;
  }
}
