package dev.lockstep.commit.sequencer;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.outcome.OutcomePolicy;
import dev.lockstep.commit.request.ChangeHistory;
import dev.lockstep.commit.runtime.ClusterClock;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.witness.WitnessQuorum;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.storage.ObjectStore;

/** What a sequencer depends on. All of it outlives a {@link Term}. */
public record SequencerContext(
    Catalog catalog,
    WitnessQuorum witnesses,
    ObjectStore store,
    NodeCache nodeCache,
    ChangeHistory changeHistory,
    Scheduler scheduler,
    ClusterClock clusterClock,
    DowntimeEstimator downtimeEstimator,
    OutcomePolicy outcomePolicy,
    SequencerHooks hooks) {
  SequencerContext withStore(ObjectStore newStore) {
    return new SequencerContext(
        catalog,
        witnesses,
        newStore,
        nodeCache,
        changeHistory,
        scheduler,
        clusterClock,
        downtimeEstimator,
        outcomePolicy,
        hooks);
  }
}
