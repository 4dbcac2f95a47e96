package dev.lockstep.commit;

import dev.lockstep.commit.election.ClusterPeers;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.outcome.OutcomePolicy;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.SystemScheduler;
import dev.lockstep.commit.sequencer.SequencerHooks;
import dev.lockstep.commit.witness.WitnessTransport;
import dev.lockstep.common.Zones;

/**
 * The settings of one node's {@link CommitService}.
 *
 * @param hasSequencerDuty whether the node may become the sequencer
 */
public record CommitConfig(
    NodeIdentity identity,
    String zone,
    SequencerTransport transport,
    ClusterPeers peers,
    WitnessTransport witnesses,
    SequencerHooks hooks,
    boolean hasSequencerDuty,
    OutcomePolicy outcomePolicy,
    Scheduler scheduler) {

  public static CommitConfig of(NodeIdentity identity, SequencerTransport transport) {
    return new CommitConfig(
        identity,
        Zones.NONE,
        transport,
        ClusterPeers.NONE,
        WitnessTransport.NONE,
        SequencerHooks.DEFAULT,
        true,
        OutcomePolicy.DEFAULT,
        SystemScheduler.INSTANCE);
  }

  /** Returns the settings of a node that is alone in its warehouse. */
  public static CommitConfig forSingleNode() {
    return of(new NodeIdentity("local", "local"), SequencerTransport.NONE);
  }

  public CommitConfig withZone(String newZone) {
    return new CommitConfig(
        identity,
        newZone,
        transport,
        peers,
        witnesses,
        hooks,
        hasSequencerDuty,
        outcomePolicy,
        scheduler);
  }

  public CommitConfig withPeers(ClusterPeers newPeers) {
    return new CommitConfig(
        identity,
        zone,
        transport,
        newPeers,
        witnesses,
        hooks,
        hasSequencerDuty,
        outcomePolicy,
        scheduler);
  }

  public CommitConfig withWitnesses(WitnessTransport newWitnesses) {
    return new CommitConfig(
        identity,
        zone,
        transport,
        peers,
        newWitnesses,
        hooks,
        hasSequencerDuty,
        outcomePolicy,
        scheduler);
  }

  public CommitConfig withHooks(SequencerHooks newHooks) {
    return new CommitConfig(
        identity,
        zone,
        transport,
        peers,
        witnesses,
        newHooks,
        hasSequencerDuty,
        outcomePolicy,
        scheduler);
  }

  public CommitConfig withSequencerDuty(boolean hasDuty) {
    return new CommitConfig(
        identity, zone, transport, peers, witnesses, hooks, hasDuty, outcomePolicy, scheduler);
  }

  public CommitConfig withOutcomePolicy(OutcomePolicy newPolicy) {
    return new CommitConfig(
        identity, zone, transport, peers, witnesses, hooks, hasSequencerDuty, newPolicy, scheduler);
  }

  public CommitConfig withScheduler(Scheduler newScheduler) {
    return new CommitConfig(
        identity,
        zone,
        transport,
        peers,
        witnesses,
        hooks,
        hasSequencerDuty,
        outcomePolicy,
        newScheduler);
  }
}
