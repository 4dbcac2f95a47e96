package dev.lockstep.catalog.zookeeper;

import dev.lockstep.common.BargingLock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Makes reads on one connection linearizable. ZooKeeper's {@code sync} does not: a deposed leader
 * answers it without a quorum.
 *
 * <p>Each batch of reads is sent behind one write, and is valid only if that write commits. One
 * batch is in flight at a time. A read that arrives meanwhile waits for the next, since the barrier
 * in flight may be ordered before a transaction that finished before the read arrived.
 */
final class ReadBarrier {
  private record PendingRead<T>(ReadRequest<T> request, CompletableFuture<T> result) {}

  private final Connection connection;
  private final ZnodeLayout layout;

  /** The client's event thread takes it too, and must not queue behind a virtual thread. */
  private final BargingLock lock = new BargingLock();

  // Guarded by lock. Equal requests of one batch share one ZooKeeper read.
  private Map<ReadRequest<?>, PendingRead<?>> nextBatch = new HashMap<>();
  private boolean barrierInFlight;

  ReadBarrier(Connection connection, ZnodeLayout layout) {
    this.connection = connection;
    this.layout = layout;
  }

  @SuppressWarnings("unchecked") // Equal requests have the same result type.
  <T> CompletableFuture<T> submitRead(ReadRequest<T> request) {
    PendingRead<?> read;
    boolean idle;
    try (var _ = lock.acquireLock()) {
      read =
          nextBatch.computeIfAbsent(
              request, _ -> new PendingRead<>(request, new CompletableFuture<>()));
      idle = !barrierInFlight;
      barrierInFlight = true;
    }
    if (idle) {
      sendNextBatch();
    }
    return (CompletableFuture<T>) read.result();
  }

  private void sendNextBatch() {
    Map<ReadRequest<?>, PendingRead<?>> batch;
    try (var _ = lock.acquireLock()) {
      if (nextBatch.isEmpty()) {
        barrierInFlight = false;
        return;
      }
      batch = nextBatch;
      nextBatch = new HashMap<>();
    }
    CompletableFuture<Boolean> barrier = connection.writeBarrier(layout.getBarrierZnode());
    batch.values().forEach(read -> sendRead(read, barrier));
    var _ = barrier.whenComplete((_, _) -> sendNextBatch());
  }

  private <T> void sendRead(PendingRead<T> read, CompletableFuture<Boolean> barrier) {
    CompletableFuture<T> response = read.request().send(connection, layout);
    var _ =
        barrier
            .thenCompose(_ -> response)
            .thenAccept(read.result()::complete)
            .exceptionally(
                failure -> {
                  read.result().completeExceptionally(failure);
                  return null;
                });
  }
}
