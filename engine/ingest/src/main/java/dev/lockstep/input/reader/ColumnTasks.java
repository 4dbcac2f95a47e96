package dev.lockstep.input.reader;

import dev.lockstep.parquet.InvalidInputException;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs one task for each column of an input. */
public final class ColumnTasks {
  private ColumnTasks() {}

  /**
   * Returns or throws only when every task has ended, because the caller may then free the input. A
   * parallel {@code forEach} would throw at the first failure.
   */
  public static void runAll(IntStream columnIndexes, IntConsumer task) {
    List<RuntimeException> failures =
        columnIndexes.boxed().flatMap(index -> runTask(task, index)).toList();
    if (!failures.isEmpty()) {
      // Decoders report damaged input with whichever exception they run into.
      throw new InvalidInputException("cannot load a column", failures.getFirst());
    }
  }

  private static Stream<RuntimeException> runTask(IntConsumer task, int index) {
    try {
      task.accept(index);
      return Stream.empty();
    } catch (RuntimeException e) {
      return Stream.of(e);
    }
  }
}
