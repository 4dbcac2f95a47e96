package dev.lockstep.cluster.feed;

import com.google.common.util.concurrent.MoreExecutors;
import dev.lockstep.cluster.rpc.RpcServer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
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
  static PushQueue createSequential(MonotonicClock clock) {
    return new PushQueue(MoreExecutors.newSequentialExecutor(Futures.VIRTUAL_THREADS), clock);
  }

  static PushQueue createConcurrent(int threadCount, MonotonicClock clock) {
    var pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofVirtual().factory());
    pool.allowCoreThreadTimeOut(true);
    return new PushQueue(pool, clock);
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
