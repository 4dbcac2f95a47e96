package dev.lockstep.transaction.conflict;

import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.ChangeRefusedException;
import dev.lockstep.format.edit.ProvisionalSnapshots;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.root.VersionIndex;
import java.util.Optional;

/**
 * Finds the version whose DDL made a change set inapplicable. The sequencer can only tell that it
 * no longer applies, because a dropped table leaves no trace in later versions.
 */
final class DefinitionCheck {
  private DefinitionCheck() {}

  /** Returns why {@code changeSet} does not apply to {@code snapshot}, if it does not. */
  static Optional<String> findRefusal(ChangeSet changeSet, Snapshot snapshot) {
    try {
      ProvisionalSnapshots.apply(snapshot, changeSet);
      return Optional.empty();
    } catch (ChangeRefusedException e) {
      return Optional.of(e.getMessage());
    }
  }

  /**
   * Bisects the versions from the base up to {@code refusingVersion}. Returns empty if the change
   * set does not apply to its base either: then its writer assumed a stale schema.
   */
  static Optional<String> findConflict(
      ChangeSet changeSet, VersionIndex index, long refusingVersion) {
    long acceptingVersion = changeSet.readSet().baseVersion();
    if (findRefusal(changeSet, index, acceptingVersion).isPresent()) {
      return Optional.empty();
    }
    while (refusingVersion - acceptingVersion > 1) {
      long middle = (acceptingVersion + refusingVersion) / 2;
      if (findRefusal(changeSet, index, middle).isPresent()) {
        refusingVersion = middle;
      } else {
        acceptingVersion = middle;
      }
    }
    String position = " as of version " + refusingVersion;
    return findRefusal(changeSet, index, refusingVersion).map(reason -> reason + position);
  }

  private static Optional<String> findRefusal(
      ChangeSet changeSet, VersionIndex index, long version) {
    return findRefusal(changeSet, index.findSnapshot(version).orElseThrow());
  }
}
