package dev.lockstep.commit.sequencer.failover;

import dev.lockstep.commit.election.Lease;
import dev.lockstep.commit.election.LeaseLocator;
import dev.lockstep.commit.election.NodeIdentity;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The vote of a node that is no standby. It probes the sequencer only while a {@link
 * SequencerMonitor} keeps asking, so that a large cluster is no load on a healthy one. Thread-safe.
 */
public final class SequencerObserver {
  private static final Logger LOG = LoggerFactory.getLogger(SequencerObserver.class);

  /** A standby asks once per probe of its own, which can take 4 s. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(8);

  private static final byte[] PROBE =
      SequencerRequest.newBuilder().setExchangeClocks(true).build().toByteArray();

  private final NodeIdentity identity;
  private final LeaseLocator locator;
  private final SequencerTransport transport;
  private final Scheduler scheduler;
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private volatile long requestNanos;
  private volatile long suspectedEpoch;

  public SequencerObserver(
      NodeIdentity identity,
      LeaseLocator locator,
      SequencerTransport transport,
      Scheduler scheduler) {
    this.identity = identity;
    this.locator = locator;
    this.transport = transport;
    this.scheduler = scheduler;
  }

  /** Returns whether the holder of {@code epoch} has been unreachable for the timeout. */
  public boolean isEpochSuspected(long epoch) {
    requestNanos = scheduler.getNanos();
    if (isProbing.compareAndSet(false, true)) {
      scheduler.execute(this::runProbes);
    }
    return suspectedEpoch == epoch;
  }

  private void runProbes() {
    try {
      Lease lease = locator.getLease(SequencerMonitor.PROBE_INTERVAL);
      Deadline timeout = null;
      while (lease.hasHolder()
          && !lease.holder().equals(identity)
          && !scheduler.hasElapsed(requestNanos, IDLE_TIMEOUT)
          && locator.getLease(SequencerMonitor.PROBE_INTERVAL).epoch() == lease.epoch()) {
        if (isReachable(lease.holder().address())) {
          timeout = null;
        } else if (timeout == null) {
          timeout = Deadline.createAfter(scheduler, SequencerMonitor.UNREACHABLE_TIMEOUT);
        }
        suspectedEpoch = timeout != null && timeout.hasPassed() ? lease.epoch() : 0;
        scheduler.sleep(SequencerMonitor.PROBE_INTERVAL);
      }
    } catch (RuntimeException e) {
      LOG.debug("cannot read the lease of the sequencer", e);
    } finally {
      suspectedEpoch = 0;
      isProbing.set(false);
    }
  }

  public boolean isReachable(String address) {
    try {
      var _ = transport.sendProbe(address, PROBE);
      return true;
    } catch (RuntimeException e) {
      LOG.debug("address={} did not answer a probe: {}", address, e.getMessage());
      return false;
    }
  }
}
