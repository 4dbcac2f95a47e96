package dev.lockstep.commit.sequencer.intent;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.proto.CommitProtos.LeaseAges;
import dev.lockstep.commit.sequencer.TermFence;
import dev.lockstep.format.Messages;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The catalog entry through which a term passes the ages of its leases to the next one, so that a
 * failover does not postpone recovery. Not thread-safe.
 *
 * <p>No wall clock takes part. If the downtime is unknown, every lease is overdue, and live writers
 * resend their commits.
 */
public final class StoredLeaseAges {
  /** How often a term calls {@link #storeAges}. Younger leases are omitted. */
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  static final String PATH = "/lease-ages";

  /** Bounds the size of the catalog entry. The oldest leases are stored. */
  private static final int MAX_STORED_AGES = 1000;

  private final TermFence fence;
  private final DowntimeEstimator downtimeEstimator;

  private @Nullable Revision revision;

  public StoredLeaseAges(TermFence fence, DowntimeEstimator downtimeEstimator) {
    this.fence = fence;
    this.downtimeEstimator = downtimeEstimator;
  }

  /** Sets the age of each of {@code intents}. Must be called before the term accepts requests. */
  void restoreAges(Catalog catalog, List<OpenIntent> intents) {
    Entry entry = readEntry(catalog);
    intents.forEach(intent -> intent.restoreLeaseAge(LeaseAge.OVERDUE));

    if (entry == null || intents.isEmpty()) {
      return;
    }
    LeaseAges ages = Messages.parse(LeaseAges.parser(), entry.value());
    Optional<Duration> elapsed =
        downtimeEstimator.estimateTimeSince(entry.revision(), ages.getWitnessNanosMap());
    if (elapsed.isPresent()) {
      intents.forEach(
          intent -> intent.restoreLeaseAge(estimateAge(ages, intent.getIntent(), elapsed.get())));
    }
  }

  /** Also writes if there is no intent, which dates those that are opened before the next call. */
  void storeAges(List<OpenIntent> intents) {
    LeaseAges.Builder ages =
        LeaseAges.newBuilder().putAllWitnessNanos(downtimeEstimator.readWitnessClocks());
    intents.stream()
        .map(intent -> Map.entry(intent.getIntent().getAttemptId(), intent.getLeaseAge()))
        .filter(entry -> isWorthStoring(entry.getValue()))
        .sorted(Map.Entry.comparingByValue(Comparator.comparing(LeaseAge::getTotal).reversed()))
        .limit(MAX_STORED_AGES)
        .forEach(entry -> addAge(ages, entry.getKey(), entry.getValue()));
    ByteString value = ages.build().toByteString();
    Operation write =
        revision == null
            ? new Operation.Create(PATH, value)
            : new Operation.Update(PATH, revision, value);
    revision = fence.transact(List.of(write)).getRevision(PATH);
  }

  /**
   * Writes once more before a handover, for a standby that has started since the last write. A race
   * with the term's own writer ends the term, after one of them has succeeded.
   */
  public void storeFinalAges(Catalog catalog, List<OpenIntent> intents) {
    var _ = readEntry(catalog);
    storeAges(intents);
  }

  private @Nullable Entry readEntry(Catalog catalog) {
    Entry entry = catalog.read(PATH).orElse(null);
    revision = entry == null ? null : entry.revision();
    return entry;
  }

  private static LeaseAge estimateAge(LeaseAges ages, Intent intent, Duration timeSinceWrite) {
    // The previous term may have accepted renewals for one more interval.
    Duration downtime = Comparators.max(Duration.ZERO, timeSinceWrite.minus(INTERVAL));
    String attemptId = intent.getAttemptId();
    return new LeaseAge(
        Duration.ofMillis(ages.getUptimeMillisOrDefault(attemptId, 0)),
        downtime.plusMillis(ages.getDowntimeMillisOrDefault(attemptId, 0)));
  }

  private static boolean isWorthStoring(LeaseAge age) {
    return age.uptime().compareTo(INTERVAL) >= 0 || !age.downtime().isZero();
  }

  private static void addAge(LeaseAges.Builder ages, String attemptId, LeaseAge age) {
    ages.putUptimeMillis(attemptId, age.uptime().toMillis());
    if (!age.downtime().isZero()) {
      ages.putDowntimeMillis(attemptId, age.downtime().toMillis());
    }
  }
}
