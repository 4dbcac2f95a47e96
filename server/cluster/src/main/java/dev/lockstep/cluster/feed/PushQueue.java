package dev.lockstep.cluster.feed;

import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Starts pushes in their order of arrival. A push only fills a cache, so a late one is refused, and
 * so are all new ones while a late one waits. Thread-safe.
 */
final class PushQueue implements RpcServer.CallQueue {
  /** By then the sender has given up, and queries have fetched what they need. */
  static final Duration MAX_DELAY = Pusher.TIMEOUT;

  private final Executor executor;
  private final MonotonicClock clock;
  private final Queue<Long> arrivalNanos = new ConcurrentLinkedQueue<>();

  PushQueue(Executor executor, MonotonicClock clock) {
    this.executor = executor;
    this.clock = clock;
  }

  /** Returns a queue for handlers that do not block. One wake-up serves all that wait. */
  static PushQueue createSequential(String threadName, MonotonicClock clock) {
    return new PushQueue(createFeedThread(threadName), clock);
  }

  /**
   * Returns an executor with one platform thread. A virtual thread would wait behind the queries
   * that need its pushes; see journal/bugs/late-feed-sustains-overload.md.
   */
  static Executor createFeedThread(String name) {
    return createPool(1, Thread.ofPlatform().name(name).daemon().factory());
  }

  static PushQueue createConcurrent(int threadCount, MonotonicClock clock) {
    return new PushQueue(createPool(threadCount, Thread.ofVirtual().factory()), clock);
  }

  /** Idle threads end, so the pool needs no shutdown. */
  private static Executor createPool(int threadCount, ThreadFactory factory) {
    var pool =
        new ThreadPoolExecutor(
            threadCount, threadCount, 1, TimeUnit.MINUTES, new LinkedBlockingQueue<>(), factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  @Override
  public void submitCall(Runnable handler, Consumer<LockstepException> refusalHandler) {
    Long oldestNanos = arrivalNanos.peek();
    if (oldestNanos != null && clock.hasElapsed(oldestNanos, MAX_DELAY)) {
      refusalHandler.accept(createRefusal());
      return;
    }
    arrivalNanos.add(clock.getNanos());
    executor.execute(
        () -> {
          if (clock.hasElapsed(arrivalNanos.remove(), MAX_DELAY)) {
            refusalHandler.accept(createRefusal());
          } else {
            handler.run();
          }
        });
  }

  private static LockstepException createRefusal() {
    return new LockstepException(
        ErrorCode.OVERLOADED, "pushes arrive faster than this node can apply them");
  }
}
