package dev.lockstep.executor.operator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Consumes an operator. Once its source proves large, idle cores consume forks of it. See
 * journal/parallel-operators.md.
 */
public final class ParallelReader {
  /** What the consumer needs from its input. */
  public enum Mode {
    UNORDERED,
    /** It restores the order of one thread from {@link Operator#getPosition}. */
    ORDERED,
    /** Like ORDERED, but its first rows usually let it skip most others, so workers start later. */
    NARROWING
  }

  private final Operator input;
  private final Mode mode;

  private final WorkerGroup workers;
  private final long rowsPerWorker;
  private volatile boolean hasForks;
  private long rowsUntilAttempt;

  public ParallelReader(Operator input, ExecutionContext context, Mode mode) {
    this.input = input;
    this.mode = mode;

    this.workers = new WorkerGroup(context);
    this.rowsPerWorker = context.getRowsPerWorker();
    this.rowsUntilAttempt = rowsPerWorker / 2 * (mode == Mode.NARROWING ? 8 : 1);
  }

  /**
   * Applies {@code consumer} to {@code input} on this thread, and to each fork on another. Returns
   * the results, that of this thread first.
   */
  public <R> List<R> consumeInput(Function<Operator, R> consumer) {
    return consumeInput(consumer, ProgressListener.NONE);
  }

  /** Also reports the progress of this thread to {@code observer}. */
  <R> List<R> consumeInput(Function<Operator, R> consumer, ProgressListener observer) {
    List<R> results = Collections.synchronizedList(new ArrayList<>(1));
    Consumer<Operator> forkConsumer = source -> results.add(consumer.apply(source));
    ProgressListener.Forking listener =
        (rowCount, remainingRowCount) -> {
          observer.addProgress(rowCount, remainingRowCount);
          addProgress(rowCount, remainingRowCount, forkConsumer);
        };
    try (workers) {
      input.setProgressListener(listener);
      R ownResult = consumer.apply(input);
      workers.awaitWorkers();
      results.addFirst(ownResult);
    }
    // The input keeps its listener, which must not keep the results.
    List<R> copy = new ArrayList<>(results);
    results.clear();
    return copy;
  }

  public boolean hasForks() {
    return hasForks;
  }

  private void addProgress(
      long rowCount, LongSupplier remainingRowCount, Consumer<Operator> forkConsumer) {
    rowsUntilAttempt -= rowCount;
    if (rowsUntilAttempt <= 0) {
      rowsUntilAttempt = rowsPerWorker / 2;
      // The estimate has a cost, which a busy node is spared.
      if (workers.countStartable(Integer.MAX_VALUE) > 0) {
        startWorkers(
            workers.countStartable(remainingRowCount.getAsLong() / rowsPerWorker - 1),
            forkConsumer);
      }
    }
  }

  private void startWorkers(long count, Consumer<Operator> forkConsumer) {
    for (long i = 0; i < count; i++) {
      Operator source = input.fork(mode != Mode.UNORDERED);
      if (source == null) {
        return;
      }
      hasForks = true;
      workers.startWorker(() -> forkConsumer.accept(source));
    }
  }
}
