package dev.lockstep.chaos.check;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event;
import dev.lockstep.chaos.history.Event.Lookup;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.History;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A final outcome, as one response reported it.
 *
 * @param version empty if the commit was refused
 */
record Outcome(String key, Call call, OptionalLong version) {
  /** Returns the outcomes in {@code history} by key, each key's in the order of receipt. */
  static ListMultimap<String, Outcome> indexOutcomes(History history) {
    return Multimaps.index(
        history.events().stream()
            .flatMap(event -> findOutcome(event).stream())
            .sorted(Comparator.comparingLong(outcome -> outcome.call().endMicros()))
            .iterator(),
        Outcome::key);
  }

  private static Optional<Outcome> findOutcome(Event event) {
    return switch (event) {
      case Send send when !send.altered() && send.call().isSuccess() ->
          Optional.of(new Outcome(send.key(), send.call(), OptionalLong.of(send.version())));
      case Send send when !send.altered() && send.call().hasError("CONFLICT") ->
          Optional.of(new Outcome(send.key(), send.call(), OptionalLong.empty()));
      case Lookup lookup when lookup.state().equals("committed") ->
          Optional.of(new Outcome(lookup.key(), lookup.call(), OptionalLong.of(lookup.version())));
      case Lookup lookup when lookup.state().equals("refused") ->
          Optional.of(new Outcome(lookup.key(), lookup.call(), OptionalLong.empty()));
      default -> Optional.empty();
    };
  }
}
