package dev.lockstep.query.engine;

import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.QueryContext;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The timeout and cancellation of one statement. Its {@link Execution}, which needs a timer, is
 * opened only once the statement waits or calls DuckDB. Thread-safe.
 */
final class LazyExecution implements Supplier<Execution>, AutoCloseable {
  private final Components components;
  private final QueryContext context;
  private final long startNanos = System.nanoTime();
  private final long timeoutNanos;
  private volatile @Nullable Execution execution;

  LazyExecution(Components components, QueryContext context) {
    this.components = components;
    this.context = context;
    this.timeoutNanos = TimeUnit.NANOSECONDS.convert(components.getTimeout(context));
  }

  /** Runs within {@code opened}, and so shares its timeout. */
  LazyExecution(Components components, QueryContext context, Execution opened) {
    this(components, context);
    this.execution = opened;
  }

  @Override
  public synchronized Execution get() {
    if (execution == null) {
      execution =
          components.openExecution(context, Duration.ofNanos(System.nanoTime() - startNanos));
    }
    return execution;
  }

  /** Throws if the statement has ended by {@code nowNanos}, a value of {@link System#nanoTime}. */
  void checkActive(long nowNanos) {
    if (nowNanos - startNanos > timeoutNanos) {
      get().expire();
    }
    Execution opened = execution;
    if (opened != null) {
      opened.checkActive();
    }
  }

  @Override
  public synchronized void close() {
    if (execution != null) {
      execution.close();
    }
  }
}
