package dev.lockstep.commit.outcome;

import dev.lockstep.common.ErrorCode;

/** The result of a commit. Once recorded for an idempotency key, it never changes. */
public sealed interface Outcome {
  /** The commit is durable and visible at {@code version}. */
  record Committed(long version) implements Outcome {}

  /** Nothing was applied. */
  record Refused(ErrorCode code, String message) implements Outcome {}
}
