package dev.lockstep.simulation.cluster;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.Attempt;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.FeedReceiver;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.commit.retention.Retention;
import dev.lockstep.commit.retention.RetentionPolicy;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.runtime.ConcurrentRangeReader;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.data.DataPack;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.function.Function;

/** The production services of one running node. */
public record Node(
    Scheduler scheduler,
    Catalog catalog,
    ObjectStore store,
    NodeCache cache,
    ConflictChecker checker,
    CommitService commits,
    FeedReceiver feed,
    Retention retention,
    SnapshotResolver snapshots) {
  /** Shorter than pauses and intent leases, so that cleanup overtakes both. */
  public static final RetentionPolicy RETENTION = new RetentionPolicy(Duration.ofSeconds(5));

  private static final long SMALL_CACHE_BYTES = 100_000;
  private static final long LARGE_CACHE_BYTES = 100_000_000;

  static Node startNode(
      CommitConfig config,
      Catalog catalog,
      ObjectStore store,
      ConflictChecker checker,
      NodeAdapter adapter) {
    Scheduler scheduler = config.scheduler();
    boolean hasSmallCache = scheduler.getRandom().nextInt(4) == 0;
    NodeCache cache =
        new NodeCache(
            new ConcurrentRangeReader(store::getRange, scheduler),
            adapter.adaptCacheBytes(hasSmallCache ? SMALL_CACHE_BYTES : LARGE_CACHE_BYTES));
    SequencerHooks hooks = config.hooks().withRecoveryChecker(checker);
    CommitService commits = CommitService.start(config.withHooks(hooks), catalog, store, cache);
    Retention retention =
        Retention.open(catalog, store, commits.getHeadTracker(), RETENTION, scheduler);
    SnapshotResolver snapshots = SnapshotResolver.start(retention, commits, cache, scheduler);
    FeedReceiver feed = new FeedReceiver(commits.getHeadTracker(), cache, scheduler);
    return new Node(scheduler, catalog, store, cache, checker, commits, feed, retention, snapshots);
  }

  public Committer getCommitter() {
    return commits.getCommitter();
  }

  /** Writes the data pack that completes {@code attempt}, and returns its change set. */
  public ChangeSet writeDataPack(Attempt attempt, Function<DataPack, ChangeSet> changes) {
    DataPack pack = new DataPack(attempt.getStagingPrefix().getDataPackKey());
    ChangeSet changeSet = changes.apply(pack);
    store.putIfAbsent(pack.getObjectKey(), pack.finish(attempt.signChangeSet(changeSet)));
    return changeSet;
  }
}
