package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.proto.CommitProtos.LockedRow;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.sequencer.screen.LoggedCommit;
import dev.lockstep.commit.sequencer.screen.Probe;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.HeadEditor.KeyedChanges;
import dev.lockstep.format.pack.PinnedNodes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a request asks the serial section to resolve an intent. */
public sealed interface Proposal {
  /**
   * Applies {@code changes} unless it conflicts.
   *
   * @param probes null if the published version lacks a table that was read
   * @param screenedVersion no row conflicts up to this version; at least {@code validatedVersion}
   * @param mayBlock lets the serial section read the store, which stalls all other commits
   * @param pinnedNodes what its request has loaded after a miss, which sealing may need too
   */
  record Commit(
      KeyedChanges changes,
      @Nullable List<Probe> probes,
      LoggedCommit writes,
      long validatedVersion,
      long screenedVersion,
      boolean recordsSchemaConflict,
      boolean mayBlock,
      PinnedNodes pinnedNodes,
      List<LockedRow> writtenRows)
      implements Proposal {
    public ChangeSet changeSet() {
      return changes.changeSet();
    }
  }

  /** Records a conflict as the key's outcome. */
  record Refuse(String message) implements Proposal {}

  /** Deletes the intent without an outcome, then answers with {@code response}. */
  record Discard(SequencerResponse response) implements Proposal {}
}
