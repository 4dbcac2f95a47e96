package dev.lockstep.commit.sequencer;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.commit.outcome.OutcomePolicy;
import dev.lockstep.commit.request.CandidateLoader;
import dev.lockstep.commit.runtime.ClusterClock;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.intent.DowntimeEstimator;
import dev.lockstep.commit.witness.WitnessQuorum;
import dev.lockstep.format.pack.NodeCache;
import dev.lockstep.storage.ObjectStore;

/** What a sequencer depends on. All of it outlives a {@link Term}. */
public record SequencerContext(
    Catalog catalog,
    WitnessQuorum witnesses,
    ObjectStore store,
    NodeCache nodeCache,
    CandidateLoader candidateLoader,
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
        candidateLoader,
        scheduler,
        clusterClock,
        downtimeEstimator,
        outcomePolicy,
        hooks);
  }
}
