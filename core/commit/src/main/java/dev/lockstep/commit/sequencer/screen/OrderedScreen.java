package dev.lockstep.commit.sequencer.screen;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.lockstep.commit.sequencer.CommitWindow;
import dev.lockstep.commit.sequencer.Proposal;
import dev.lockstep.format.change.ChangeSource;
import dev.lockstep.format.change.RecordedChange;
import dev.lockstep.format.root.Snapshot;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks the reads of one commit against all that precede it since its {@link PublishedScreen}. It
 * may run once the earlier commits to its datasets have been applied.
 */
public final class OrderedScreen {
  /** Metadata cannot rule out a conflict. */
  public static final class UndecidedException extends RuntimeException {
    private UndecidedException() {
      super("the commit needs validation", null, false, false);
    }
  }

  /** In the units of {@link WriteLog.Probe#estimateCost}. A costlier commit is undecided. */
  private static final long MAX_COST = 2_000_000;

  private final Proposal.Commit commit;
  private final WriteLog writeLog;
  private List<CommitWindow.Task> unloggedTasks;

  /** {@code unloggedTasks} are the earlier commits to its datasets that have not finished. */
  public OrderedScreen(
      Proposal.Commit commit, WriteLog writeLog, List<CommitWindow.Task> unloggedTasks) {
    this.commit = commit;
    this.writeLog = writeLog;
    this.unloggedTasks = unloggedTasks;
  }

  /**
   * A second call requires that all earlier commits have finished.
   *
   * @param previous has the datasets of the commit as they are just before it
   * @throws UndecidedException unless no read conflicts
   */
  public void checkReads(Snapshot previous) {
    ListMultimap<Long, WriteLog.Write> unloggedWrites = ArrayListMultimap.create();
    for (CommitWindow.Task task : unloggedTasks) {
      if (task.commit().isApplied()) {
        task.submission()
            .getCommit()
            .writes()
            .forEach(write -> unloggedWrites.put(write.getTableId(), write));
      }
    }
    // Otherwise each commit to a busy dataset would keep all earlier ones reachable.
    unloggedTasks = List.of();

    long remainingCost = MAX_COST;
    for (WriteLog.Probe probe :
        commit.probes() == null
            ? WriteLog.Probe.createForPresentTables(commit.changeSet(), previous)
            : commit.probes()) {
      List<RecordedChange> changes = listChanges(probe, previous, unloggedWrites);
      remainingCost -= probe.estimateCost(changes);
      if (remainingCost < 0 || !probe.findConflictCandidates(changes).isEmpty()) {
        throw new UndecidedException();
      }
    }
  }

  /**
   * Returns the changes since the screened version. One that has just been logged may appear twice.
   */
  private List<RecordedChange> listChanges(
      WriteLog.Probe probe, Snapshot previous, ListMultimap<Long, WriteLog.Write> unloggedWrites) {
    long version = commit.screenedVersion();
    WriteLog.Lookup logged = writeLog.findChanges(probe, version, Long.MAX_VALUE);
    if (logged.startVersion() <= version) {
      List<RecordedChange> changes = new ArrayList<>(logged.changes());
      for (WriteLog.Write write : unloggedWrites.get(probe.read().target().tableId())) {
        write.findCandidate(probe).ifPresent(changes::add);
      }
      return changes;
    }
    // Applying the change set refuses a table that was dropped or replaced.
    return probe.read().findTable(previous).stream()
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
