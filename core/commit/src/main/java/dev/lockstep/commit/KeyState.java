package dev.lockstep.commit;

import dev.lockstep.commit.outcome.Outcome;

/** What is known about an idempotency key. */
public sealed interface KeyState {
  /** Final. */
  record Finished(Outcome outcome) implements KeyState {}

  /** An attempt is open. */
  record Pending() implements KeyState {}

  /** No attempt has taken effect so far. */
  record Absent() implements KeyState {}
}
