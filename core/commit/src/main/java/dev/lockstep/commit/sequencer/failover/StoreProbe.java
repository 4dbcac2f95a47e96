package dev.lockstep.commit.sequencer.failover;

import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.warehouse.Warehouse;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Tests this node's connection to the store. Its two verdicts are far apart, so a store that is
 * equally slow for all nodes does not give one node the first and another the second.
 */
public record StoreProbe(ObjectStore store, Scheduler scheduler) {
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(500);
  private static final int UNREACHABLE_REQUEST_COUNT = 4;
  private static final Duration SLOW_WRITE_TIMEOUT = Duration.ofMillis(1_500);
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(3);

  /** Several packets, because a path may lose only the large ones. */
  private static final int WRITE_BYTES = 16 << 10;

  /** Returns whether one write succeeds within 0.5 s. */
  boolean isStoreResponsive() {
    return sendRequests(() -> writeObject(WRITE_BYTES), 1);
  }

  /** Returns whether one write succeeds within 1.5 s, which is nearer to the opposite verdict. */
  boolean isStoreWritable() {
    return writeWithin(SLOW_WRITE_TIMEOUT);
  }

  /** Returns whether one write succeeds within 3 s, which is below the timeout of a probe's RPC. */
  public boolean isWriteConfirmed() {
    return writeWithin(CONFIRMATION_TIMEOUT);
  }

  private boolean writeWithin(Duration timeout) {
    CompletableFuture<?> write =
        CompletableFuture.runAsync(() -> writeObject(WRITE_BYTES), scheduler);
    return scheduler.waitFor(write, timeout) && !write.isCompletedExceptionally();
  }

  /** Returns whether none of four reads succeeds within 2 s. */
  public boolean isStoreUnreachable() {
    return !sendRequests(() -> store.findSize(Warehouse.MARKER_KEY), UNREACHABLE_REQUEST_COUNT);
  }

  /** Returns whether none of four writes succeeds within 2 s. */
  public boolean isStoreUnwritable() {
    return !sendRequests(() -> writeObject(WRITE_BYTES), UNREACHABLE_REQUEST_COUNT);
  }

  /** No intent covers the object, so the orphan scan deletes it. */
  public void writeObject(int byteCount) {
    store.putIfAbsent(
        StagingPrefix.generate(scheduler.getRandom()).getPrefix() + "probe.bin",
        new byte[byteCount]);
  }

  private boolean sendRequests(Runnable request, int maxRequestCount) {
    CompletableFuture<Boolean> success = new CompletableFuture<>();
    for (int index = 0; index < maxRequestCount; index++) {
      var _ = CompletableFuture.runAsync(request, scheduler).thenRun(() -> success.complete(true));
      if (scheduler.waitFor(success, REQUEST_INTERVAL)) {
        return true;
      }
    }
    return false;
  }
}
