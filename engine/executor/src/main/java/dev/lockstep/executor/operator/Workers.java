package dev.lockstep.executor.operator;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The further threads of one statement. Only the statement's own thread calls it. */
public interface Workers {
  /** For a plan that runs on one thread. */
  Workers NONE =
      new Workers() {
        @Override
        public int countIdleCores() {
          return 0;
        }

        @Override
        public CompletableFuture<?> startWorker(Runnable task) {
          throw new IllegalStateException("no core is idle");
        }

        @Override
        public void awaitWorkers(List<CompletableFuture<?>> workers) {}

        @Override
        public void abortWorkers(List<CompletableFuture<?>> workers) {}
      };

  /** Returns how many further workers the statement may start now. */
  int countIdleCores();

  /**
   * Runs {@code task} on another thread. If it fails, {@link ExecutionContext#checkActive} throws
   * its exception.
   */
  CompletableFuture<?> startWorker(Runnable task);

  /** Waits for {@code workers} or for steps of them, or throws the exception of any worker. */
  void awaitWorkers(List<CompletableFuture<?>> workers);

  /** Stops {@code workers} at their next checkpoint, and waits until all have ended. */
  void abortWorkers(List<CompletableFuture<?>> workers);
}
