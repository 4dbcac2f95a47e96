package dev.lockstep.postgres.dialect;

import dev.lockstep.query.Cancellation;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a slow translation share its carrier thread, and stops it as a running statement would be
 * stopped. A fast one registers nothing. Not thread-safe.
 */
final class TranslationMonitor implements AutoCloseable {
  private static final long REGISTRATION_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long QUANTUM_NANOS = Duration.ofMillis(5).toNanos();
  private static final long PAUSE_NANOS = Duration.ofMillis(1).toNanos();

  private final Supplier<Cancellation> cancellationSupplier;
  private final Function<Cancellation, Runnable> registrar;
  private long nextCheckNanos = System.nanoTime() + REGISTRATION_DELAY_NANOS;
  private @Nullable Cancellation cancellation;
  private Runnable deregistration = () -> {};

  /** {@code registrar} is that of {@link Dialect.Statement}. */
  TranslationMonitor(
      Supplier<Cancellation> cancellationSupplier, Function<Cancellation, Runnable> registrar) {
    this.cancellationSupplier = cancellationSupplier;
    this.registrar = registrar;
  }

  /** Throws if the statement has been cancelled, has timed out, or has lost its client or token. */
  void runCheckpoint() {
    if (System.nanoTime() - nextCheckNanos < 0) {
      return;
    }
    if (cancellation == null) {
      cancellation = cancellationSupplier.get();
      deregistration = registrar.apply(cancellation);
    }
    cancellation.checkActive();
    // Nothing preempts a virtual thread, and after a yield its carrier can pick it again at once.
    LockSupport.parkNanos(PAUSE_NANOS);
    nextCheckNanos = System.nanoTime() + QUANTUM_NANOS;
  }

  @Override
  public void close() {
    deregistration.run();
  }
}
