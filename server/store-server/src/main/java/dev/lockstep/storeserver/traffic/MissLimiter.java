package dev.lockstep.storeserver.traffic;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the reads that fill the caches of query nodes, so that any other request competes with
 * only a few of them for the cores, the disk and the network. See journal/miss-priority.md.
 * Thread-safe.
 */
public final class MissLimiter {
  /** A client marks a cache miss with this header, which other stores ignore. */
  public static final String HEADER = "x-lockstep-cache-miss";

  /** A read also waits for the disk or for other members. */
  private static final int PERMITS_PER_CORE = 4;

  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(2);

  /** A client that has stopped reading its response must not keep the others waiting. */
  private static final Duration MAX_HOLD_TIME = Duration.ofMillis(100);

  /** The right to serve one read. */
  public interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private final Semaphore permits;
  private final Duration queueTimeout;
  private final Duration maxHoldTime;

  MissLimiter(int permitCount, Duration queueTimeout, Duration maxHoldTime) {
    this.permits = new Semaphore(permitCount, /* fair= */ true);
    this.queueTimeout = queueTimeout;
    this.maxHoldTime = maxHoldTime;
  }

  public static MissLimiter createForMachine() {
    return new MissLimiter(
        PERMITS_PER_CORE * Runtime.getRuntime().availableProcessors(),
        QUEUE_TIMEOUT,
        MAX_HOLD_TIME);
  }

  /** Returns empty if no permit became free within the queue's timeout. */
  public Optional<Permit> acquirePermit() {
    if (!Uninterruptibles.tryAcquireUninterruptibly(permits, queueTimeout)) {
      return Optional.empty();
    }
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    var _ =
        end.completeOnTimeout(false, maxHoldTime.toNanos(), TimeUnit.NANOSECONDS)
            .thenRun(permits::release);
    return Optional.of(() -> end.complete(true));
  }
}
