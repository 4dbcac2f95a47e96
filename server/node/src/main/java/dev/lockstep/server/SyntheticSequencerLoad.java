package dev.lockstep.server;

import dev.lockstep.catalog.InMemoryCatalog;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.ClientConnection;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.OpenResult;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.outcome.Fingerprint;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.request.ConflictRecording;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.edit.DatasetUpdate;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.maintenance.throttle.BacklogThrottle;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Runs a sequencer on a warehouse in memory, so that a standby's code is compiled before it takes
 * over. Uncompiled, it handles half of the commits. See journal/sequencer-load.md.
 */
public final class SyntheticSequencerLoad {
  private static final int DATASET_COUNT = 6;
  private static final int WRITERS_PER_DATASET = 8;
  private static final int COMMITS_PER_WRITER = 10;
  private static final long CACHE_BYTES = 128 << 20;

  private SyntheticSequencerLoad() {}

  /** Commits {@code changes} under a new key, and returns their version unless they conflict. */
  public static OptionalLong commitChanges(
      Committer committer, Function<DataPack, ChangeSet> changes) {
    OpenResult opened =
        committer.deferAttempt(
            UUID.randomUUID().toString(), new Fingerprint(1), "", ClientConnection.ALWAYS_OPEN);
    try (Attempt attempt = ((OpenResult.Opened) opened).attempt()) {
      DataPack pack = new DataPack(attempt.getStagingPrefix().getDataPackKey());
      ChangeSet changeSet = changes.apply(pack);
      Outcome outcome =
          committer.uploadAndSubmit(
              attempt,
              changeSet,
              pack.finish(attempt.signChangeSet(changeSet)),
              ConflictChecker.CONSERVATIVE,
              ConflictRecording.ALL);
      return outcome instanceof Outcome.Committed(long version)
          ? OptionalLong.of(version)
          : OptionalLong.empty();
    }
  }

  /** Runs one term of about 500 commits, and returns its last version. */
  static long runTerm() {
    ObjectStore store = new InMemoryObjectStore();
    CommitConfig config =
        CommitConfig.of(
                new NodeIdentity(NodeIdentity.SYNTHETIC_NAME_PREFIX, "local"),
                SequencerTransport.NONE)
            .withHooks(
                SequencerHooks.DEFAULT
                    .withThrottle(new BacklogThrottle())
                    .withListener(
                        pack -> pack.listDatasetUpdates().forEach(DatasetUpdate::toBytes)));
    try (CommitService commits =
        CommitService.start(
            config, new InMemoryCatalog(), store, new NodeCache(store::getRange, CACHE_BYTES))) {
      runConcurrently(
          DATASET_COUNT,
          index -> {
            SyntheticDataset dataset =
                new SyntheticDataset(index + 1, WRITERS_PER_DATASET, /* fileBytes= */ 8);
            var _ = commitWithRetries(commits, _ -> dataset.createSchema());
            runConcurrently(WRITERS_PER_DATASET, writer -> runWriter(commits, dataset, writer));
          });
      return commits.getHeadTracker().readLatest().version();
    }
  }

  private static void runWriter(CommitService commits, SyntheticDataset dataset, int writer) {
    for (int count = 0; count < COMMITS_PER_WRITER; count++) {
      SyntheticDataset.Batch batch = dataset.drawBatch(writer);
      long baseVersion = commits.getHeadTracker().readLatest().version();
      commitWithRetries(commits, pack -> dataset.createChanges(batch, baseVersion, pack))
          .ifPresent(version -> dataset.recordCommit(batch, version));
      var _ = dataset.planCompaction().map(compaction -> commitWithRetries(commits, compaction));
    }
  }

  /** On a slow machine the writers overload the sequencer, which must not end the warm-up. */
  private static OptionalLong commitWithRetries(
      CommitService commits, Function<DataPack, ChangeSet> changes) {
    while (true) {
      try {
        return commitChanges(commits.getCommitter(), changes);
      } catch (LockstepException e) {
        if (e.getCode() != ErrorCode.OVERLOADED) {
          throw e;
        }
      }
    }
  }

  private static void runConcurrently(int count, IntConsumer task) {
    var _ =
        SystemScheduler.INSTANCE.mapConcurrently(
            IntStream.range(0, count).boxed().toList(),
            index -> {
              task.accept(index);
              return true;
            });
  }
}
