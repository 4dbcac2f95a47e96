package dev.lockstep.catalogserver;

import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.commit.CommitConfig;
import dev.lockstep.commit.CommitService;
import dev.lockstep.commit.Committer;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.outcome.Outcome;
import dev.lockstep.commit.request.ConflictChecker;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.storage.ObjectStore;

/** The commit service of one node, on a real catalog and its witnesses. */
record WitnessNode(ZooKeeperCatalog catalog, WitnessClient witnesses, CommitService commits)
    implements AutoCloseable {
  /** Returns once the node reads from the witnesses. Start the sequencer first. */
  static WitnessNode startNode(
      ZooKeeperCatalogConfig config, ObjectStore store, boolean isSequencer) {
    ZooKeeperCatalog catalog = ZooKeeperCatalog.connect(config);
    WitnessClient witnesses = new WitnessClient(catalog, config);
    CommitService commits =
        CommitService.start(
            CommitConfig.forSingleNode().withWitnesses(witnesses).withSequencerDuty(isSequencer),
            catalog,
            store,
            new NodeCache(store::getRange, 16 << 20));
    Fixtures.waitUntil(commits.getHeadTracker()::hasWitnesses);
    return new WitnessNode(catalog, witnesses, commits);
  }

  HeadTracker getHeads() {
    return commits.getHeadTracker();
  }

  /** Returns the version of the commit. */
  long createDataset(String name) {
    Committer committer = commits.getCommitter();
    Outcome outcome =
        committer.submit(
            committer.openMaintenanceAttempt(),
            ChangeSet.of(new Change.CreateDataset(name)),
            ConflictChecker.CONSERVATIVE);
    return ((Outcome.Committed) outcome).version();
  }

  @Override
  public void close() {
    try (catalog;
        witnesses) {
      commits.close();
    }
  }
}
