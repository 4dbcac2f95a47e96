package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.EvaluationContext;
import dev.lockstep.executor.operator.fragment.FragmentRunner;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import org.jspecify.annotations.Nullable;

/** What the engine provides to one running plan. Thread-safe. */
public interface ExecutionContext extends EvaluationContext {
  Scan openScan(ScanRequest request);

  /** Returns whether operators record their rows and time. */
  default boolean isProfiled() {
    return false;
  }

  /** Returns null unless aggregations may run on other nodes too. */
  default @Nullable FragmentRunner findFragmentRunner() {
    return null;
  }

  /** Returns the fewest rows that justify a worker. */
  int getRowsPerWorker();

  Workers getWorkers();

  /** Returns the most that the statement may reserve. */
  long getMemoryLimitBytes();

  /** Returns bytes of {@link #reserveBytes} before the statement ends. */
  void releaseBytes(long byteCount);
}
