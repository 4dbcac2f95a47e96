package dev.lockstep.chaos.check;

import com.google.common.collect.ListMultimap;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Exchange;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.History;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;

/** What one recorder knew at each time. */
final class Timeline {
  /** A submitted key and the first response that reported its outcome. */
  record Decision(Submission submission, Outcome outcome) {}

  private final History history;
  private final ListMultimap<String, Outcome> outcomes;
  private final List<Decision> decisions = new ArrayList<>();
  private final NavigableMap<Long, Long> maxVersionByReceiptTime = new TreeMap<>();
  private final NavigableMap<Long, Long> minVersionBySubmissionTime = new TreeMap<>();

  Timeline(History history) {
    this.history = history;
    this.outcomes = Outcome.indexOutcomes(history);
    for (Submission submission : history.listEvents(Submission.class)) {
      findFirstOutcome(submission.key())
          .ifPresent(outcome -> decisions.add(new Decision(submission, outcome)));
    }
    for (Exchange exchange : history.listEvents(Exchange.class)) {
      maxVersionByReceiptTime.merge(exchange.call().endMicros(), exchange.version(), Math::max);
    }
    for (Decision decision : decisions) {
      long version = decision.outcome().version().orElse(Long.MAX_VALUE);
      minVersionBySubmissionTime.merge(decision.submission().timeMicros(), version, Math::min);
    }
    accumulateValues(maxVersionByReceiptTime, Math::max);
    accumulateValues(minVersionBySubmissionTime.descendingMap(), Math::min);
  }

  <T> List<T> listEvents(Class<T> type) {
    return history.listEvents(type);
  }

  String getName() {
    return history.name();
  }

  List<Decision> getDecisions() {
    return decisions;
  }

  Collection<Outcome> getOutcomes() {
    return outcomes.values();
  }

  Optional<Outcome> findFirstOutcome(String key) {
    return outcomes.get(key).stream().findFirst();
  }

  /** Returns the key's outcome if the recorder had received it when it sent {@code call}. */
  Optional<Outcome> findOutcomeBefore(String key, Call call) {
    return findFirstOutcome(key).filter(outcome -> outcome.call().endMicros() < call.startMicros());
  }

  /** Returns the highest version in any response received before {@code timeMicros}. */
  long getMaxVersionBefore(long timeMicros) {
    Map.Entry<Long, Long> entry = maxVersionByReceiptTime.lowerEntry(timeMicros);
    return entry == null ? 0 : entry.getValue();
  }

  /** Returns the lowest version of any commit first sent after {@code timeMicros}. */
  long getMinVersionAfter(long timeMicros) {
    Map.Entry<Long, Long> entry = minVersionBySubmissionTime.higherEntry(timeMicros);
    return entry == null ? Long.MAX_VALUE : entry.getValue();
  }

  /** Replaces each value with the reduction of all values up to it. */
  private static void accumulateValues(NavigableMap<Long, Long> map, LongBinaryOperator reduction) {
    Long previous = null;
    for (Map.Entry<Long, Long> entry : map.entrySet()) {
      long value = entry.getValue();
      previous = previous == null ? value : reduction.applyAsLong(previous, value);
      entry.setValue(previous);
    }
  }
}
