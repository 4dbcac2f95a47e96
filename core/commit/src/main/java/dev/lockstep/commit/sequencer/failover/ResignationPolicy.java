package dev.lockstep.commit.sequencer.failover;

import dev.lockstep.commit.election.Candidate;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.proto.CommitProtos.SequencerResponse;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.Backoff;
import dev.lockstep.format.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a sequencer that suspects a fault of its own may hand its role to a standby. The
 * fault may be the standby's, or common to all nodes, so resignations are rare. Only {@link
 * #isInBackoff} is thread-safe.
 */
public final class ResignationPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(ResignationPolicy.class);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMinutes(2), Duration.ofMinutes(30));

  /** It delays the next term. A later call uses the answers that take longer. */
  private static final Duration MAX_PROBE_WAIT = Duration.ofSeconds(1);

  private static final Duration MAX_PROBE_AGE = Duration.ofSeconds(10);
  private static final byte[] PROBE =
      SequencerRequest.newBuilder()
          .setExchangeClocks(true)
          .setProbesStore(true)
          .build()
          .toByteArray();

  private final NodeIdentity identity;
  private final Candidate candidate;
  private final SequencerTransport transport;
  private final Scheduler scheduler;

  private volatile @Nullable Deadline backoffEnd;
  private int resignationCount;

  /** The probes whose answers a call has not waited for. */
  private List<CompletableFuture<Boolean>> probes = List.of();

  private long probeStartNanos;

  public ResignationPolicy(
      NodeIdentity identity,
      Candidate candidate,
      SequencerTransport transport,
      Scheduler scheduler) {
    this.identity = identity;
    this.candidate = candidate;
    this.transport = transport;
    this.scheduler = scheduler;
  }

  /** Returns whether this node should resign now, and if so records that it does. */
  public boolean tryResign() {
    if (isInBackoff() || !hasHealthyStandby()) {
      return false;
    }
    Deadline previousEnd = backoffEnd;
    if (previousEnd != null && scheduler.hasElapsed(previousEnd.nanos(), BACKOFF.maxDelay())) {
      resignationCount = 0;
    }
    backoffEnd =
        Deadline.createAfter(
            scheduler, BACKOFF.getDelay(resignationCount++, scheduler.getRandom()));
    return true;
  }

  /** Returns whether this node has resigned so recently that it may not do so again. */
  boolean isInBackoff() {
    Deadline end = backoffEnd;
    return end != null && !end.hasPassed();
  }

  private boolean hasHealthyStandby() {
    try {
      if (probes.isEmpty() || scheduler.hasElapsed(probeStartNanos, MAX_PROBE_AGE)) {
        probes =
            candidate.listStandbys().stream()
                .filter(standby -> !standby.equals(identity))
                .map(standby -> scheduler.startTask(() -> isHealthy(standby)))
                .toList();
        probeStartNanos = scheduler.getNanos();
      }
      Deadline deadline = new Deadline(scheduler, probeStartNanos + MAX_PROBE_WAIT.toNanos());
      List<CompletableFuture<Boolean>> unanswered = new ArrayList<>();
      for (CompletableFuture<Boolean> probe : probes) {
        if (!scheduler.waitFor(probe, deadline.getRemaining())) {
          unanswered.add(probe);
        } else if (scheduler.getResult(probe)) {
          probes = List.of();
          return true;
        }
      }
      probes = unanswered;
      return false;
    } catch (RuntimeException e) {
      LOG.debug("cannot list the standbys", e);
      return false;
    }
  }

  private boolean isHealthy(NodeIdentity standby) {
    try {
      SequencerResponse response =
          Messages.parse(SequencerResponse.parser(), transport.sendProbe(standby.address(), PROBE));
      return !response.getIsStoreUnresponsive() && !response.getIsSlow();
    } catch (RuntimeException e) {
      LOG.debug("node={} did not answer a probe: {}", standby.name(), e.getMessage());
      return false;
    }
  }
}
