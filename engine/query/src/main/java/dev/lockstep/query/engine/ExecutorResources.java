package dev.lockstep.query.engine;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.common.TenantShare;
import dev.lockstep.query.QueryConfig;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** The cores that the Java executor's statements share, and its counters. Thread-safe. */
final class ExecutorResources {
  final LongAdder statementCount = new LongAdder();
  final LongAdder fallbackCount = new LongAdder();
  final long maxStatementBytes;
  final int coreCount;

  /** The running statements, without their workers. */
  final AtomicInteger threadCount = new AtomicInteger();

  /** The tenant of each statement that has workers. */
  private final Multiset<TenantShare> parallelStatements = ConcurrentHashMultiset.create();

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
  int computeWorkerLimit(TenantShare tenant, boolean hasWorkers) {
    int ownCount = parallelStatements.count(tenant);
    int tenantCount = parallelStatements.elementSet().size() + (ownCount == 0 ? 1 : 0);
    int shareCount = Math.max(1, tenantCount * (ownCount + (hasWorkers ? 0 : 1)));
    return Math.max(0, coreCount - Math.max(1, threadCount.get())) / shareCount;
  }
}
