package dev.lockstep.server.auth;

import dev.lockstep.common.UrgentTasks;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Runs one batch at a time, of all requests that arrived before it started. A request therefore
 * waits for at most two batches, however many others there are. Thread-safe.
 */
final class Batcher<T> {
  private final Consumer<List<T>> handler;

  // Guarded by this.
  private List<T> requests = new ArrayList<>();
  private CompletableFuture<?> lastBatch = CompletableFuture.completedFuture(true);

  Batcher(Consumer<List<T>> handler) {
    this.handler = handler;
  }

  /** Returns a future that completes, or fails, with the batch of {@code request}. */
  synchronized CompletableFuture<?> submitRequest(T request) {
    requests.add(request);
    if (requests.size() == 1) {
      lastBatch =
          lastBatch.handleAsync((_, _) -> takeRequests(), UrgentTasks.EXECUTOR).thenAccept(handler);
    }
    return lastBatch;
  }

  private synchronized List<T> takeRequests() {
    List<T> batch = requests;
    requests = new ArrayList<>();
    return batch;
  }
}
