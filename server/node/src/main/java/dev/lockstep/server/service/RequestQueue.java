package dev.lockstep.server.service;

import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that an HTTP request other than a query waits for a carrier thread. It does not
 * limit their number: group commit releases writers in waves, which a queue with controlled delay
 * takes for an overload. See journal/bugs/commit-queue-refuses-writers.md. Thread-safe.
 */
public final class RequestQueue {
  /** A client expects a refusal within 5 s, and the event loop of a saturated node runs late. */
  static final Duration START_TIMEOUT = Duration.ofSeconds(3);

  private final Executor threads;
  private final QueryQueue.EventLoop eventLoop;
  private final LongAdder refusalCount = new LongAdder();

  RequestQueue(Executor threads, QueryQueue.EventLoop eventLoop) {
    this.threads = threads;
    this.eventLoop = eventLoop;
  }

  /** {@code threads} must give each task its own thread. */
  public static RequestQueue start(Executor threads, ScheduledExecutorService eventLoops) {
    return new RequestQueue(threads, QueryQueue.EventLoop.wrapExecutor(eventLoops));
  }

  /**
   * Runs {@code handler} on a virtual thread, or else gives {@code OVERLOADED} to {@code
   * refusalHandler}, which must not block. Event loops may call this.
   */
  public void submitRequest(Runnable handler, Consumer<LockstepException> refusalHandler) {
    // Whoever clears it owns the request. So the timer does not retain a started request either.
    AtomicReference<@Nullable Consumer<LockstepException>> unclaimedRefusalHandler =
        new AtomicReference<>(refusalHandler);
    eventLoop.scheduleTask(
        () -> {
          Consumer<LockstepException> claimedHandler = unclaimedRefusalHandler.getAndSet(null);
          if (claimedHandler != null) {
            refusalCount.increment();
            claimedHandler.accept(QueryQueue.createRefusal());
          }
        },
        START_TIMEOUT);
    threads.execute(
        () -> {
          if (unclaimedRefusalHandler.getAndSet(null) != null) {
            handler.run();
          }
        });
  }

  public long getRefusalCount() {
    return refusalCount.sum();
  }
}
