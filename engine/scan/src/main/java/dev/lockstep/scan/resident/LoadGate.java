package dev.lockstep.scan.resident;

import dev.lockstep.scan.ScanContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Makes the scans of a shard wait while it loads rows. Each would otherwise read many of the same
 * files, and together they would leave the load no CPU time. See journal/shards.md. Thread-safe.
 */
final class LoadGate {
  /** Afterwards, scans read the files. */
  private static final Duration MAX_CLOSED_TIME = Duration.ofMinutes(2);

  private volatile CompletableFuture<Boolean> opening = CompletableFuture.completedFuture(true);

  synchronized void close() {
    if (opening.isDone()) {
      opening =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, MAX_CLOSED_TIME.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  boolean isClosed() {
    return !opening.isDone();
  }

  synchronized void open() {
    opening.complete(true);
  }

  /** Returns whether it had to wait. It throws if the statement ends meanwhile. */
  boolean waitUntilOpen(ScanContext context) {
    CompletableFuture<Boolean> current = opening;
    if (current.isDone()) {
      return false;
    }
    var _ = context.await(current.copy());
    return true;
  }
}
