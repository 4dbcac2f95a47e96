package dev.lockstep.commit.sequencer;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.Revision;
import dev.lockstep.commit.intent.Intent;
import dev.lockstep.commit.proto.CommitProtos.LeaseAges;
import dev.lockstep.commit.runtime.ClusterClock;
import dev.lockstep.format.Messages;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The catalog entry through which a term passes the ages of its leases to the next one, so that a
 * failover does not postpone recovery. Not thread-safe.
 *
 * <p>Downtime is the difference of two nodes' cluster times. Too large a value makes live writers
 * resend their commits, and too small a value postpones recovery by the length of the outage.
 */
final class StoredLeaseAges {
  /** How often a term with open intents calls {@link #storeAges}. Younger leases are omitted. */
  static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final String PATH = "/lease-ages";

  /** Bounds the size of the catalog entry. The oldest leases are stored. */
  private static final int MAX_STORED_AGES = 1000;

  private final TermFence fence;
  private final ClusterClock clock;

  private @Nullable Revision revision;

  StoredLeaseAges(TermFence fence, ClusterClock clock) {
    this.fence = fence;
    this.clock = clock;
  }

  /** Sets the age of each of {@code intents}. Must be called before the term accepts requests. */
  void restoreAges(Catalog catalog, List<OpenIntent> intents) {
    LeaseAges ages = LeaseAges.getDefaultInstance();
    Entry entry = catalog.read(PATH).orElse(null);
    if (entry != null) {
      revision = entry.revision();
      ages = Messages.parse(LeaseAges.parser(), entry.value());
    }
    for (OpenIntent intent : intents) {
      intent.restoreLeaseAge(estimateAge(ages, intent.getIntent()));
    }
  }

  void storeAges(List<OpenIntent> intents) {
    if (intents.isEmpty()) {
      return;
    }
    LeaseAges.Builder ages =
        LeaseAges.newBuilder().setStoredAtMillis(clock.getTime().toEpochMilli());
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

  private LeaseAge estimateAge(LeaseAges ages, Intent intent) {
    // The previous term ended within one interval after its last known write.
    Instant termEnd =
        Comparators.max(Instant.ofEpochMilli(ages.getStoredAtMillis()), intent.createdAt())
            .plus(INTERVAL);
    Duration downtime = Comparators.max(Duration.ZERO, Duration.between(termEnd, clock.getTime()));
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
