package dev.lockstep.commit.sequencer.failover;

import dev.lockstep.commit.election.Candidate;
import dev.lockstep.commit.election.ClusterPeers;
import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.election.LeaseLocator;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.format.Messages;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects, on a standby, a sequencer that has died, or writes heartbeats but cannot serve commits.
 *
 * <p>A probe is always in flight, so the reset of its connection reveals a dead process at once.
 *
 * <p>A live sequencer is replaced if it reports that it has lost the store, if it fails a {@link
 * PutComparison}, or if a majority of the standbys cannot reach it. The standbys vote directly, so
 * the winner is connected to that majority, and one isolated standby deposes nobody. A lone standby
 * asks other members instead; see {@link SequencerObserver}. Only {@link #getSuspectedEpoch} is
 * thread-safe.
 */
public final class SequencerMonitor {
  public static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  private static final Logger LOG = LoggerFactory.getLogger(SequencerMonitor.class);

  /** Longer than the heartbeat timeout, which handles a paused sequencer or a lost machine. */
  static final Duration UNREACHABLE_TIMEOUT = Duration.ofSeconds(2);

  /** After so many failed probes in a row, a standby's slow write is no longer a lucky one. */
  private static final Duration LASTING_FAILURE_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(1);

  /**
   * A probe that fails sooner was reset or refused: silence takes the transport 1 s to detect. It
   * includes the long poll, and the time in which the kernel frees a killed process's heap.
   */
  private static final Duration MAX_RESET_DELAY = Duration.ofMillis(950);

  /** The head start of the other standbys over a node that could not resign again. */
  private static final Duration RESIGNED_NODE_DELAY = Duration.ofSeconds(2);

  private static final int MAX_OBSERVER_COUNT = 5;

  private enum Vote {
    KEEP,
    REPLACE,
    NO_RESPONSE,
    CONNECTION_RESET
  }

  private record VoteResponse(Vote vote, int failingPutBytes) {}

  private record Outage(long epoch, Deadline timeout) {}

  private final NodeIdentity identity;
  private final Candidate candidate;
  private final LeaseLocator locator;
  private final SequencerTransport transport;
  private final StoreProbe storeProbe;
  private final PutComparison putComparison;
  private final ClusterPeers peers;
  private final ResignationPolicy resignationPolicy;
  private final Scheduler scheduler;

  private @Nullable Outage outage;
  private volatile long suspectedEpoch;

  /** Present while every probe has given a reason to replace the sequencer. */
  private @Nullable Outage failure;

  /** The latest {@link #failure} during which a slow write of this node has succeeded. */
  private @Nullable Outage failureWithOwnWrite;

  /** The epoch whose holder answered the previous probe, or 0. */
  private long connectedEpoch;

  public SequencerMonitor(
      NodeIdentity identity,
      Candidate candidate,
      LeaseLocator locator,
      SequencerTransport transport,
      StoreProbe storeProbe,
      ClusterPeers peers,
      ResignationPolicy resignationPolicy) {
    this.resignationPolicy = resignationPolicy;
    this.peers = peers;
    this.identity = identity;
    this.candidate = candidate;
    this.locator = locator;
    this.transport = transport;
    this.storeProbe = storeProbe;
    this.putComparison = new PutComparison(storeProbe);
    this.scheduler = storeProbe.scheduler();
  }

  /** Returns the epoch whose holder has been unreachable for the timeout, or 0. */
  public long getSuspectedEpoch() {
    return suspectedEpoch;
  }

  /** Probes the sequencer once, and returns its lease if this node should replace it. */
  public Optional<Lease> probeSequencer() {
    Lease lease = locator.getLease(PROBE_INTERVAL);
    if (!lease.hasHolder() || lease.holder().equals(identity)) {
      return Optional.empty();
    }
    VoteResponse response =
        requestVote(lease.holder(), lease.epoch(), connectedEpoch == lease.epoch());
    Vote ownVote = response.vote();
    if (hasDied(lease, ownVote)) {
      scheduler.sleep(candidate.getYieldDelay());
      LOG.warn(
          "replacing sequencer epoch={}: node={} has died", lease.epoch(), lease.holder().name());
      return Optional.of(lease);
    }
    updateOutage(lease.epoch(), ownVote);
    boolean hasLostStore =
        putComparison.isFaultOfSequencer(lease.epoch(), response.failingPutBytes())
            || ownVote == Vote.REPLACE;
    boolean isFailing = hasLostStore || (suspectedEpoch == lease.epoch() && hasMajority(lease));
    failure = continueOutage(failure, isFailing, lease.epoch(), LASTING_FAILURE_TIMEOUT);
    if (failure == null || !canReplace(failure)) {
      return Optional.empty();
    }
    if (resignationPolicy.isInBackoff()) {
      scheduler.sleep(RESIGNED_NODE_DELAY);
      if (locator.getLease(PROBE_INTERVAL).epoch() != lease.epoch()) {
        return Optional.empty();
      }
    }
    LOG.warn(
        "replacing sequencer epoch={}: node={} {}",
        lease.epoch(),
        lease.holder().name(),
        hasLostStore ? "cannot reach the store" : "is unreachable");
    return Optional.of(lease);
  }

  private boolean canReplace(Outage current) {
    if (!current.timeout().hasPassed()) {
      return storeProbe.isStoreResponsive();
    }
    if (current.equals(failureWithOwnWrite)) {
      return true;
    }
    // An outage of all nodes may have ended during this write, so the next probe decides.
    if (storeProbe.isStoreWritable()) {
      failureWithOwnWrite = current;
    }
    return false;
  }

  /** A standby that is always refused, or that can connect again, deposes nobody by this rule. */
  private boolean hasDied(Lease lease, Vote vote) {
    boolean wasConnected = connectedEpoch == lease.epoch();
    connectedEpoch = vote == Vote.KEEP ? lease.epoch() : 0;
    return wasConnected
        && vote == Vote.CONNECTION_RESET
        && requestVote(lease.holder(), lease.epoch(), /* isLongPoll= */ false).vote()
            == Vote.CONNECTION_RESET;
  }

  private void updateOutage(long epoch, Vote vote) {
    boolean isSilent = vote != Vote.KEEP && vote != Vote.REPLACE;
    outage = continueOutage(outage, isSilent, epoch, UNREACHABLE_TIMEOUT);
    suspectedEpoch = outage != null && outage.timeout().hasPassed() ? epoch : 0;
  }

  private @Nullable Outage continueOutage(
      @Nullable Outage current, boolean isFailing, long epoch, Duration timeout) {
    if (!isFailing) {
      return null;
    }
    return current != null && current.epoch() == epoch
        ? current
        : new Outage(epoch, Deadline.createAfter(scheduler, timeout));
  }

  /**
   * Returns the voters besides this node and the sequencer: the other standbys, or else a few other
   * members. Both nodes choose the same ones, so they cannot keep deposing each other.
   */
  private List<NodeIdentity> listOtherVoters(Lease lease) {
    Predicate<NodeIdentity> isOther =
        node -> !node.equals(identity) && !node.equals(lease.holder());
    List<NodeIdentity> standbys = candidate.listStandbys().stream().filter(isOther).toList();
    return standbys.isEmpty()
        ? peers.listMembers().stream()
            .filter(isOther)
            .sorted(Comparator.comparing(NodeIdentity::name))
            .limit(MAX_OBSERVER_COUNT)
            .toList()
        : standbys;
  }

  /** The sequencer counts as a vote for itself, and so does a voter that does not answer. */
  private boolean hasMajority(Lease lease) {
    List<CompletableFuture<Vote>> votes =
        listOtherVoters(lease).stream()
            .map(
                voter ->
                    scheduler.startTask(
                        () -> requestVote(voter, lease.epoch(), /* isLongPoll= */ false).vote()))
            .toList();
    Deadline deadline = Deadline.createAfter(scheduler, VOTE_TIMEOUT);
    int replaceCount = 1;
    for (CompletableFuture<Vote> vote : votes) {
      if (scheduler.waitFor(vote, deadline.getRemaining())
          && scheduler.getResult(vote) == Vote.REPLACE) {
        replaceCount++;
      }
    }
    return 2 * replaceCount > votes.size() + 2;
  }

  private VoteResponse requestVote(NodeIdentity voter, long epoch, boolean isLongPoll) {
    long startNanos = scheduler.getNanos();
    byte[] request =
        SequencerRequest.newBuilder()
            .setVoteOnEpoch(epoch)
            .setIsLongPoll(isLongPoll)
            .setIsStandbySlow(peers.isSelfSlow())
            .setStandbyAddress(identity.address())
            .build()
            .toByteArray();
    try {
      SequencerResponse response =
          Messages.parse(SequencerResponse.parser(), transport.sendProbe(voter.address(), request));
      if (isLongPoll) {
        candidate.setYielding(response.getHasOtherHotStandby());
      }
      return new VoteResponse(
          response.getIsEpochFailing() ? Vote.REPLACE : Vote.KEEP, response.getFailingPutBytes());
    } catch (RuntimeException e) {
      LOG.debug("node={} did not vote on epoch={}: {}", voter.name(), epoch, e.getMessage());
      boolean isLate = scheduler.hasElapsed(startNanos, MAX_RESET_DELAY);
      return new VoteResponse(isLate ? Vote.NO_RESPONSE : Vote.CONNECTION_RESET, 0);
    }
  }
}
