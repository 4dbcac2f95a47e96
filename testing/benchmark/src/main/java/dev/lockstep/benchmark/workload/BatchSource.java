package dev.lockstep.benchmark.workload;

import dev.lockstep.benchmark.data.Dataset;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws the batches of one dataset. Thread-safe. */
public interface BatchSource {
  /**
   * Batches of the preload that are committed concurrently, after those of the previous round.
   *
   * @param hasBaseVersion whether the writers read rows of earlier rounds
   */
  record Round(boolean hasBaseVersion, List<Supplier<Batch>> batches) {
    static Round ofWriters(Dataset dataset, boolean hasBaseVersion, IntFunction<Batch> drawer) {
      return new Round(
          hasBaseVersion,
          IntStream.range(0, dataset.writerCount())
              .<Supplier<Batch>>mapToObj(writer -> () -> drawer.apply(writer))
              .toList());
    }
  }

  /** Returns the batch that {@code writer} commits at event time {@code now}. */
  Batch drawBatch(int writer, long now, RandomGenerator random);

  /**
   * Returns the history, and then the commits of the {@code window} before the run. All datasets of
   * a run have the same number of rounds.
   */
  List<Round> planPreload(Duration window, Duration commitInterval);
}
