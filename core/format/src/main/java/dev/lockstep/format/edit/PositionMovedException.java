package dev.lockstep.format.edit;

import dev.lockstep.format.change.Change;
import org.jspecify.annotations.Nullable;

/** A stream is not at the expected position. Executing the request again cannot change that. */
public final class PositionMovedException extends ChangeRefusedException {
  PositionMovedException(Change.MovePosition move, @Nullable Long actual) {
    super(
        move.dataset(),
        "has stream '%s' at position=%s, but expected=%s"
            .formatted(move.stream(), actual, move.expected()));
  }
}
