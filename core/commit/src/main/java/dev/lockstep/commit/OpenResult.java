package dev.lockstep.commit;

import dev.lockstep.commit.outcome.Outcome;

/** The result of opening an attempt for an idempotency key. */
public sealed interface OpenResult {
  /** The key has no outcome, and gets none from another attempt while this one is open. */
  record Opened(Attempt attempt) implements OpenResult {}

  /** An earlier attempt at the same request has finished; replay its outcome. */
  record Finished(Outcome outcome) implements OpenResult {}
}
