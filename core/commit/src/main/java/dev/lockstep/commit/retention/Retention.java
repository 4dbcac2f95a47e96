package dev.lockstep.commit.retention;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.runtime.Scheduler;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.storage.ObjectStore;
import java.time.Duration;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The retention record in the catalog. Pins, tags and rotations all compare-and-swap this one
 * record, so a pin either precedes the expiry of its version or fails. Blocking and thread-safe.
 */
public final class Retention {
  public static final String PATH = "/retention";

  private static final int MAX_SWAP_ATTEMPTS = 32;
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(1), Duration.ofMillis(200));

  /** {@code record} was current at some time after {@code nanos}. */
  private record Confirmed(RetentionRecord record, long nanos) {}

  /** The generation {@code rotationCount} was already open at {@code nanos}. */
  private record Observation(long rotationCount, long nanos) {}

  private final Catalog catalog;
  private final ObjectStore store;
  private final HeadTracker heads;
  private final RetentionPolicy policy;
  private final Scheduler scheduler;
  private volatile @Nullable Confirmed confirmed;
  private volatile @Nullable Observation observation;

  public Retention(
      Catalog catalog,
      ObjectStore store,
      HeadTracker heads,
      RetentionPolicy policy,
      Scheduler scheduler) {
    this.catalog = catalog;
    this.store = store;
    this.heads = heads;
    this.policy = policy;
    this.scheduler = scheduler;
  }

  public RetentionPolicy getPolicy() {
    return policy;
  }

  /** Reads the retained versions linearizably. A version outside the result never returns. */
  public VersionSet readRetainedVersions() {
    return read().retained();
  }

  /** Returns the retained versions in {@code entry}, the catalog entry at {@link #PATH}. */
  public static VersionSet parseRetainedVersions(Entry entry) {
    return RetentionRecord.fromBytes(entry.value()).retained();
  }

  /**
   * Keeps {@code versions} readable for the retention period, or throws {@code VERSION_EXPIRED}.
   */
  void pin(VersionSet versions) {
    Confirmed cached = confirmed;
    if (cached == null
        || scheduler.hasElapsed(cached.nanos, policy.getMaxConfirmationAge())
        || !cached.record.isPinned(versions)) {
      update(record -> record.pin(versions));
    }
  }

  public SortedMap<String, Long> listTags() {
    return read().tags().versions();
  }

  /** Names {@code version}, which must exist, and keeps it until the tag is deleted. */
  public void createTag(String name, long version) {
    heads.readAtLeast(version);
    TagBackups.write(store, update(record -> record.addTag(name, version)).tags());
  }

  /** Deletes a tag, or throws {@code VERSION_NOT_FOUND}. */
  public void deleteTag(String name) {
    read().tags().getVersion(name);
    TagBackups.write(store, update(record -> record.removeTag(name)).tags());
  }

  /**
   * Rotates the record if this node has seen its open generation for the rotation interval. Any
   * node may call it.
   */
  public void rotateIfDue() {
    long rotationCount = read().rotationCount();
    Observation seen = observation;
    if (seen != null && seen.rotationCount == rotationCount) {
      if (!scheduler.hasElapsed(seen.nanos, policy.getRotationInterval())) {
        return;
      }
      rotationCount =
          update(
                  record ->
                      record.rotationCount() == seen.rotationCount
                          ? record.rotate(policy, heads.readLatest().version())
                          : record)
              .rotationCount();
    }
    observation = new Observation(rotationCount, scheduler.getNanos());
  }

  RetentionRecord read() {
    return update(UnaryOperator.identity());
  }

  /** Applies {@code change}, which must be idempotent because an unknown outcome is retried. */
  private RetentionRecord update(UnaryOperator<RetentionRecord> change) {
    for (int attempt = 0; attempt < MAX_SWAP_ATTEMPTS; attempt++) {
      long startNanos = scheduler.getNanos();
      Entry entry = catalog.read(PATH).orElse(null);
      RetentionRecord current =
          entry == null
              ? RetentionRecord.createInitial(TagBackups.readLatest(store))
              : RetentionRecord.fromBytes(entry.value());
      RetentionRecord next = change.apply(current);
      if ((entry != null && next.equals(current)) || swap(entry, next)) {
        confirmed = new Confirmed(next, startNanos);
        return next;
      }
      scheduler.sleep(BACKOFF.getDelay(attempt, scheduler.getRandom()));
    }
    throw new LockstepException(
        ErrorCode.UNAVAILABLE,
        "the retention record could not be updated in %d attempts".formatted(MAX_SWAP_ATTEMPTS));
  }

  private boolean swap(@Nullable Entry expected, RetentionRecord next) {
    Operation write =
        expected == null
            ? new Operation.Create(PATH, next.toBytes())
            : new Operation.Update(PATH, expected.revision(), next.toBytes());
    return catalog.transact(write) instanceof TransactionResult.Applied;
  }
}
