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
   * Bisects the versions from the base up to {@code refusingVersion}. Returns empty if the changes
   * do not apply to their base either: then their writer assumed a stale schema.
   */
  static Optional<String> findConflict(
      ChangeSet changeSet, VersionIndex index, long refusingVersion) {
    long acceptingVersion = changeSet.readSet().baseVersion();
    if (findRefusal(changeSet, index, acceptingVersion).isPresent()) {
      // A revalidated catalog query has definitions of a version after the base. They can recur,
      // so an empty result could let the commit pass without a check of its rows.
      Snapshot base = index.findSnapshot(acceptingVersion).orElseThrow();
      return changeSet.readSet().definitions().stream()
              .anyMatch(read -> read.findChange(base).isPresent())
          ? findRefusal(changeSet, index, refusingVersion)
          : Optional.empty();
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
