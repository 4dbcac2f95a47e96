package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.EvaluationContext;
import dev.lockstep.scan.Scan;
import dev.lockstep.scan.ScanRequest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the engine provides to one running plan. Thread-safe. */
public interface ExecutionContext extends EvaluationContext {
  Scan openScan(ScanRequest request);

  /** Returns whether operators record their rows and time. */
  default boolean isProfiled() {
    return false;
  }

  /** Returns the fewest rows that justify a worker. */
  int getRowsPerWorker();

  /** Runs {@code task} on another thread, or returns empty if no core is idle. */
  Optional<CompletableFuture<Void>> startWorker(Runnable task);
}
