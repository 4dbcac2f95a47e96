package dev.lockstep.differential.check;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import dev.lockstep.differential.engine.ClusterClient;
import dev.lockstep.differential.history.Step;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Removes steps from a history for as long as the same step differs in the same way. */
final class Minimizer {
  private final ClusterClient client;
  private final Duration timeout;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private Difference smallest;

  private Minimizer(ClusterClient client, Difference difference, Duration timeout) {
    this.client = client;
    this.timeout = timeout;
    smallest = difference;
  }

  /** Starts no replay after {@code timeout}. */
  static Difference minimizeDifference(
      ClusterClient client, Difference difference, Duration timeout)
      throws IOException, InterruptedException, SQLException {
    Minimizer minimizer = new Minimizer(client, difference, timeout);
    // Most differences need neither the other reads nor compaction, which take most of the time.
    if (!minimizer.removeMatchingSteps(step -> isRead(step) || step instanceof Step.Compaction)) {
      minimizer.removeMatchingSteps(Minimizer::isRead);
    }
    for (int length = minimizer.smallest.steps().size() / 2; length > 0; length /= 2) {
      for (int end = minimizer.smallest.steps().size(); end > 0; end -= length) {
        int startIndex = end - length;
        int endIndex = end;
        minimizer.removeSteps(index -> index >= startIndex && index < endIndex);
      }
    }
    return minimizer.smallest;
  }

  private boolean removeMatchingSteps(Predicate<Step> isRemoved)
      throws IOException, InterruptedException, SQLException {
    return removeSteps(index -> isRemoved.test(smallest.steps().get(index)));
  }

  /** Keeps the removal, and returns true, if the difference remains. */
  private boolean removeSteps(Predicate<Integer> isRemoved)
      throws IOException, InterruptedException, SQLException {
    List<Step> steps =
        IntStream.range(0, smallest.steps().size())
            .filter(index -> index == smallest.stepIndex() || !isRemoved.test(index))
            .mapToObj(smallest.steps()::get)
            .toList();
    if (steps.size() == smallest.steps().size() || stopwatch.elapsed().compareTo(timeout) >= 0) {
      return false;
    }
    Optional<Difference> replayed =
        HistoryRunner.findDifference(client, steps, ConcurrentHashMultiset.create())
            .filter(
                difference ->
                    difference.getStep().equals(smallest.getStep())
                        && difference.mismatch().kind() == smallest.mismatch().kind());
    smallest = replayed.orElse(smallest);
    return replayed.isPresent();
  }

  private static boolean isRead(Step step) {
    return step instanceof Step.Read || step instanceof Step.DeferredRead;
  }
}
