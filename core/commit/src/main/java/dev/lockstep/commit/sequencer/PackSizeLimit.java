package dev.lockstep.commit.sequencer;

import dev.lockstep.commit.runtime.Deadline;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.commit.sequencer.failover.StoreProbe;
import dev.lockstep.commit.sequencer.intent.OpenIntent;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node has learned from a pack that the store refused, as with a proxy's 413. That pack
 * ends its term, because later packs build on it. The next terms then give each commit its own
 * pack, so that only a commit that is too large by itself fails. Thread-safe.
 */
final class PackSizeLimit {
  private static final Logger LOG = LoggerFactory.getLogger(PackSizeLimit.class);

  /** Batches resume after this time, because the limit may only affect rare, large commits. */
  private static final Duration ISOLATION_PERIOD = Duration.ofMinutes(5);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  private enum ProbeResult {
    ACCEPTED,
    REFUSED,
    UNKNOWN
  }

  private final StoreProbe storeProbe;
  private final Scheduler scheduler;

  /** The refused packs with a single commit. Sealing adds bytes that a commit's check lacks. */
  private final Map<String, Integer> packBytesByAttemptId = new HashMap<>();

  private volatile @Nullable Deadline isolationEnd;
  private volatile int refusedBytes;
  private volatile int acceptedBytes;

  PackSizeLimit(StoreProbe storeProbe) {
    this.storeProbe = storeProbe;
    this.scheduler = storeProbe.scheduler();
  }

  /** Records that the store has refused {@code byteCount} bytes for {@code batch}. */
  synchronized void recordRefusal(Batch batch, int byteCount) {
    if (!requiresIsolation()) {
      packBytesByAttemptId.clear();
    }
    if (batch.listOutcomes().size() == 1) {
      batch.getResolutions().stream()
          .filter(resolution -> resolution.outcome() != null)
          .forEach(
              resolution ->
                  packBytesByAttemptId.put(
                      resolution.intent().getIntent().getAttemptId(), byteCount));
    }
    refusedBytes = byteCount;
    acceptedBytes = 0;
    isolationEnd = Deadline.createAfter(scheduler, ISOLATION_PERIOD);
  }

  boolean requiresIsolation() {
    Deadline end = isolationEnd;
    return end != null && !end.hasPassed();
  }

  /** Returns the size that this node cannot store, or 0. A standby that can store it takes over. */
  int getRefusedBytes() {
    return requiresIsolation() ? refusedBytes : 0;
  }

  /**
   * Like {@link #requiresIsolation}, but first repeats the refused PUT's size. Call it after a
   * small PUT has succeeded, so that a past denial of all writes does not count as a size limit.
   */
  boolean confirmLimit() {
    if (requiresIsolation() && sendProbe(refusedBytes) == ProbeResult.ACCEPTED) {
      isolationEnd = null;
    }
    if (!requiresIsolation()) {
      return false;
    }
    LOG.warn(
        "the store refuses a PUT of {} bytes, so each commit gets its own pack; raise the size limit of the store or its proxy",
        refusedBytes);
    return true;
  }

  /**
   * Throws {@code LIMIT_EXCEEDED} if the store now refuses a PUT as large as the pack of {@code
   * intent}, which has at least {@code minPackBytes}. Blocks for that PUT if the size is new.
   */
  void checkCommit(OpenIntent intent, int minPackBytes) {
    int byteCount = Math.max(minPackBytes, getRefusedPackBytes(intent));
    if (byteCount <= acceptedBytes) {
      return;
    }
    ProbeResult result = sendProbe(byteCount);
    if (result == ProbeResult.ACCEPTED) {
      acceptedBytes = byteCount;
    } else if (result == ProbeResult.REFUSED) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "the object store refuses a PUT of %d bytes, which this commit needs; commit less at once, or raise the size limit of the store or its proxy"
              .formatted(byteCount));
    }
  }

  private synchronized int getRefusedPackBytes(OpenIntent intent) {
    return packBytesByAttemptId.getOrDefault(intent.getIntent().getAttemptId(), 0);
  }

  private ProbeResult sendProbe(int byteCount) {
    CompletableFuture<ProbeResult> result =
        scheduler.startTask(
            () -> {
              ProbeResult first = writeProbe(byteCount);
              if (first != ProbeResult.REFUSED) {
                return first;
              }
              // A denial of all writes, which may end at any moment, says nothing about the size.
              return writeProbe(1) == ProbeResult.ACCEPTED
                  ? writeProbe(byteCount)
                  : ProbeResult.UNKNOWN;
            });
    return scheduler.waitFor(result, PROBE_TIMEOUT)
        ? scheduler.getResult(result)
        : ProbeResult.UNKNOWN;
  }

  private ProbeResult writeProbe(int byteCount) {
    try {
      storeProbe.writeObject(byteCount);
      return ProbeResult.ACCEPTED;
    } catch (LockstepException e) {
      return TermStore.isRefusal(e) ? ProbeResult.REFUSED : ProbeResult.UNKNOWN;
    }
  }
}
