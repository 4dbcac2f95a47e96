package dev.lockstep.differential.check;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.differential.engine.ClusterClient;
import dev.lockstep.differential.grammar.HistoryGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the histories of a range of seeds concurrently.
 *
 * @param duration the time after which no further history starts
 * @param minimizeTimeout the time for minimizing each difference
 */
public record DifferentialRun(
    long firstSeed,
    long seedCount,
    Duration duration,
    int threadCount,
    Duration minimizeTimeout,
    boolean expectsVectors) {
  private static final Map<Counter, Integer> MAX_PERCENTAGES =
      Map.of(
          Counter.JSON_ORDER_REFUSALS, 5,
          Counter.ROUNDING_REFUSALS, 1,
          Counter.ORDER_DEPENDENT_ERRORS, 5,
          Counter.SHARED_ERRORS, 10);

  /** One history can have a far larger share, so a shorter run has the limits of this many. */
  private static final int MIN_STATEMENT_COUNT = 1_500;

  /** The seeds that showed a difference, and how much was compared. */
  public record Summary(List<Long> failedSeeds, Multiset<Counter> counters) {
    /** Returns the counters of uncompared statements that exceed their share of all statements. */
    public List<Counter> listExceededCounters() {
      int total =
          counters.count(Counter.EQUAL_RESULTS)
              + counters.count(Counter.COMMITS)
              + MAX_PERCENTAGES.keySet().stream().mapToInt(counters::count).sum();
      return MAX_PERCENTAGES.entrySet().stream()
          .filter(
              limit ->
                  100L * counters.count(limit.getKey())
                      > (long) limit.getValue() * Math.max(total, MIN_STATEMENT_COUNT))
          .map(Map.Entry::getKey)
          .sorted()
          .toList();
    }
  }

  /** Passes the reproduction of each difference to {@code reporter}, from any thread. */
  public Summary runSeeds(Path clusterDirectory, Consumer<String> reporter)
      throws IOException, InterruptedException, ExecutionException {
    Multiset<Counter> counters = ConcurrentHashMultiset.create();
    Queue<Long> failedSeeds = new ConcurrentLinkedQueue<>();
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (ClusterClient client = new ClusterClient(clusterDirectory);
        ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Callable<@Nullable Void> worker =
          () -> {
            for (long seed = nextSeed.getAndIncrement();
                seed - firstSeed < seedCount && stopwatch.elapsed().compareTo(duration) < 0;
                seed = nextSeed.getAndIncrement()) {
              Optional<Difference> difference =
                  HistoryRunner.findDifference(
                      client, HistoryGenerator.generateHistory(seed, expectsVectors), counters);
              counters.add(Counter.HISTORIES);
              if (difference.isPresent()) {
                failedSeeds.add(seed);
                reporter.accept(
                    "-- seed %d, found after %d s\n%s\n"
                        .formatted(
                            seed,
                            stopwatch.elapsed().toSeconds(),
                            minimizeDifference(client, difference.get()).formatReproduction()));
              }
            }
            return null;
          };
      for (Future<?> future : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        future.get();
      }
      for (Counter counter : Counter.METRICS) {
        String metricName = "lockstep_" + Ascii.toLowerCase(counter.name()) + "_total";
        counters.add(counter, Math.toIntExact(client.sumMetric(metricName)));
      }
    }
    return new Summary(failedSeeds.stream().sorted().toList(), counters);
  }

  private Difference minimizeDifference(ClusterClient client, Difference difference)
      throws IOException, InterruptedException, SQLException {
    // A node that has crashed cannot replay anything.
    return difference.mismatch().kind() == Mismatch.Kind.NO_RESPONSE
        ? difference
        : Minimizer.minimizeDifference(client, difference, minimizeTimeout);
  }
}
