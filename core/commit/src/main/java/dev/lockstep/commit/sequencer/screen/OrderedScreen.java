package dev.lockstep.commit.sequencer.screen;

import dev.lockstep.commit.sequencer.Proposal;
import dev.lockstep.format.change.ChangeSource;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.root.Snapshot;
import java.util.List;

/** Checks the reads of one commit against all that precede it since its {@link PublishedScreen}. */
public final class OrderedScreen {
  /** Metadata cannot rule out a conflict. */
  public static final class UndecidedException extends RuntimeException {
    private UndecidedException() {
      super("the commit needs validation", null, false, false);
    }
  }

  /** In the units of {@link Probe#estimateCost}. A costlier commit is undecided. */
  private static final long MAX_COST = 2_000_000;

  private OrderedScreen() {}

  /**
   * {@code previous} is the version just before the commit.
   *
   * @throws UndecidedException unless no read conflicts
   */
  public static void checkReads(Proposal.Commit commit, WriteLog writeLog, Snapshot previous) {
    long remainingCost = MAX_COST;
    for (Probe probe :
        commit.probes() == null
            ? Probe.createForPresentTables(commit.changeSet(), previous)
            : commit.probes()) {
      List<RecordedChange> changes =
          listChanges(probe, writeLog, previous, commit.screenedVersion());
      remainingCost -= probe.estimateCost(changes);
      if (remainingCost < 0 || !probe.findConflictCandidates(changes).isEmpty()) {
        throw new UndecidedException();
      }
    }
  }

  private static List<RecordedChange> listChanges(
      Probe probe, WriteLog writeLog, Snapshot previous, long version) {
    WriteLog.Lookup logged = writeLog.findChanges(probe, version, Long.MAX_VALUE);
    if (logged.startVersion() <= version) {
      return logged.changes();
    }
    // Applying the change set refuses a table that was dropped or replaced.
    return probe.getRead().findTable(previous).stream()
        .flatMap(
            table ->
                ChangeSource.MANIFESTS
                    .listChanges(table, version)
                    .orElseThrow(UndecidedException::new)
                    .stream())
        .map(RecordedChange::create)
        .toList();
  }
}
