package dev.lockstep.server.service;

import com.google.common.collect.Comparators;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends the socket writes of clients that have stopped reading. It interrupts the writer's virtual
 * thread, which closes the socket; closing a TLS socket directly would wait for the write.
 */
public final class WriteTimeouts {
  /** The default timeout of a statement, which includes reading its result. */
  private static final Duration MIN_STATEMENT_TIMEOUT = Duration.ofMinutes(5);

  /** A client that resumes reading within this time still receives its statement's error. */
  public static final Duration CANCELLED_TIMEOUT = Duration.ofSeconds(2);

  private static final Set<BlockedWrite> WRITES = ConcurrentHashMap.newKeySet();

  static {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("write-timeouts").daemon().factory())
            .scheduleWithFixedDelay(
                () -> WRITES.forEach(BlockedWrite::interruptIfExpired),
                250,
                250,
                TimeUnit.MILLISECONDS);
  }

  /** A blocking write to a socket. */
  @FunctionalInterface
  public interface Write<E extends Exception> {
    void writeBytes() throws E;
  }

  private WriteTimeouts() {}

  /** Returns how long the reader of a statement's result may pause. */
  public static Duration getPauseTimeout(@Nullable Duration statementTimeout) {
    return statementTimeout == null
        ? MIN_STATEMENT_TIMEOUT
        : Comparators.max(statementTimeout, MIN_STATEMENT_TIMEOUT);
  }

  /** Runs {@code write}, and fails it after {@code timeout} or shortly after a cancellation. */
  public static <E extends Exception> void runWrite(
      Duration timeout, BooleanSupplier isCancelled, Write<E> write) throws E {
    BlockedWrite blocked = new BlockedWrite(timeout, isCancelled);
    WRITES.add(blocked);
    try {
      write.writeBytes();
    } finally {
      WRITES.remove(blocked);
      blocked.finishWrite();
    }
  }

  private static final class BlockedWrite {
    private final Thread thread = Thread.currentThread();
    private final long startNanos = MonotonicClock.SYSTEM.getNanos();
    private final Duration timeout;
    private final BooleanSupplier isCancelled;

    // Guarded by this.
    private long lastActiveNanos = startNanos;
    private boolean isFinished;
    private boolean isInterrupted;

    BlockedWrite(Duration timeout, BooleanSupplier isCancelled) {
      this.timeout = timeout;
      this.isCancelled = isCancelled;
    }

    synchronized void interruptIfExpired() {
      if (!isCancelled.getAsBoolean()) {
        lastActiveNanos = MonotonicClock.SYSTEM.getNanos();
      }
      if (!isFinished
          && (MonotonicClock.SYSTEM.hasElapsed(startNanos, timeout)
              || MonotonicClock.SYSTEM.hasElapsed(lastActiveNanos, CANCELLED_TIMEOUT))) {
        isInterrupted = true;
        thread.interrupt();
      }
    }

    /** The interrupt must not reach the cleanup that follows, which uses shared channels. */
    synchronized void finishWrite() {
      isFinished = true;
      if (isInterrupted) {
        var _ = Thread.interrupted();
      }
    }
  }
}
