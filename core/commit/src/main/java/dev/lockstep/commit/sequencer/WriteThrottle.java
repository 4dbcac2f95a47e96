package dev.lockstep.commit.sequencer;

import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.root.Snapshot;

/** Sheds writes while maintenance is too far behind. Runs outside the serial section. */
@FunctionalInterface
public interface WriteThrottle {
  WriteThrottle NONE = (_, _) -> {};

  /**
   * Admits {@code changeSet}, given the latest published {@code snapshot}.
   *
   * @throws dev.lockstep.common.LockstepException with {@code OVERLOADED} to discard the attempt
   *     and leave its key unused
   */
  void checkWrite(Snapshot snapshot, ChangeSet changeSet);

  /** Returns a throttle that admits what both this one and then {@code next} admit. */
  default WriteThrottle andThen(WriteThrottle next) {
    return (snapshot, changeSet) -> {
      checkWrite(snapshot, changeSet);
      next.checkWrite(snapshot, changeSet);
    };
  }
}
