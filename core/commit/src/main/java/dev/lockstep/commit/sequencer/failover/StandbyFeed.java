package dev.lockstep.commit.sequencer.failover;

import dev.lockstep.commit.proto.CommitProtos.SealedPacks;
import dev.lockstep.commit.proto.CommitProtos.SequencerRequest;
import dev.lockstep.commit.request.SequencerTransport;
import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.runtime.Signal;
import dev.lockstep.commit.sequencer.TermFence;
import dev.lockstep.format.edit.SealedPack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends every sealed pack of a term to one standby, in order. That is the first one to probe the
 * sequencer, for as long as it keeps probing and is not slow. Lost packs only cost that node cache
 * misses. See journal/hot-standby.md. Thread-safe.
 */
public final class StandbyFeed {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyFeed.class);
  private static final Duration STANDBY_TIMEOUT = SequencerMonitor.PROBE_INTERVAL.multipliedBy(4);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  /** Bounds the memory that a slow standby holds here, and the size of a request. */
  private static final long MAX_QUEUED_BYTES =
      Math.min(24 << 20, Runtime.getRuntime().maxMemory() / 256);

  private record Standby(String address, Deadline timeout) {}

  private final SequencerTransport transport;
  private final TermFence fence;
  private final Scheduler scheduler;
  private final Signal changed;
  private final List<SealedPack> queuedPacks = new ArrayList<>();
  private long queuedBytes;
  private @Nullable Standby standby;

  public StandbyFeed(SequencerTransport transport, TermFence fence, Scheduler scheduler) {
    this.transport = transport;
    this.fence = fence;
    this.scheduler = scheduler;
    this.changed = new Signal(scheduler);
    fence.addEndListener(changed::wakeWaiters);
  }

  /** Records a probe by the standby at {@code address}, and returns whether that is the hot one. */
  public synchronized boolean recordProbe(String address, boolean isSlow) {
    if (isSlow) {
      return false;
    }
    boolean isHot = findAddress().orElse(address).equals(address);
    if (isHot) {
      standby = new Standby(address, Deadline.createAfter(scheduler, STANDBY_TIMEOUT));
    }
    return isHot;
  }

  /** Does not block. */
  public void offerPack(SealedPack pack) {
    long packBytes = pack.getMetadataBytes();
    synchronized (this) {
      if (findAddress().isEmpty() || queuedBytes + packBytes > MAX_QUEUED_BYTES) {
        return;
      }
      queuedPacks.add(pack);
      queuedBytes += packBytes;
    }
    changed.wakeWaiters();
  }

  /** Blocks until the term ends. */
  public void runSends() {
    while (!fence.hasEnded()) {
      changed.waitUntil(() -> fence.hasEnded() || hasQueuedPacks(), IDLE_TIMEOUT);
      SealedPacks.Builder packs = SealedPacks.newBuilder();
      removeQueuedPacks()
          .forEach(
              pack ->
                  packs
                      .addUpdates(pack.createWholeUpdate().toBytes())
                      .setLastPointer(pack.getPointer().toBytes()));
      if (packs.getUpdatesCount() > 0) {
        findAddress().ifPresent(address -> sendPacks(address, packs));
      }
    }
  }

  private void sendPacks(String address, SealedPacks.Builder packs) {
    try {
      var _ =
          transport.sendProbe(
              address, SequencerRequest.newBuilder().setSealedPacks(packs).build().toByteArray());
    } catch (RuntimeException e) {
      LOG.debug("cannot send packs to the standby at {}: {}", address, e.getMessage());
    }
  }

  private synchronized Optional<String> findAddress() {
    return Optional.ofNullable(standby)
        .filter(hot -> !hot.timeout.hasPassed())
        .map(Standby::address);
  }

  private synchronized boolean hasQueuedPacks() {
    return !queuedPacks.isEmpty();
  }

  private synchronized List<SealedPack> removeQueuedPacks() {
    List<SealedPack> packs = List.copyOf(queuedPacks);
    queuedPacks.clear();
    queuedBytes = 0;
    return packs;
  }
}
