package dev.lockstep.simulation.check;

import static java.util.Objects.requireNonNull;

import dev.lockstep.commit.retention.VersionSet;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.simulation.cluster.Node;
import dev.lockstep.simulation.runtime.EventLoop;
import dev.lockstep.storage.DeleteFailure;
import dev.lockstep.storage.ForwardingObjectStore;
import dev.lockstep.storage.InMemoryObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The true object store. It checks every PUT against the intents, and every deletion against what
 * is needed at that moment.
 */
public final class GuardedStore extends ForwardingObjectStore {
  /** Small, so that every listing has several pages. */
  private static final int PAGE_SIZE = 40;

  /** The attempt id in a line of a data file; see {@link dev.lockstep.simulation.cluster.Row}. */
  private static final Pattern ROW_ATTEMPT_ID = Pattern.compile(" ([0-9a-f]{24}) [0-9]");

  /** Rows precede the padding of a large pack. */
  private static final int MAX_SEARCHED_BYTES = 64 << 10;

  private final EventLoop loop;
  private final Set<String> durableAttemptIds = new HashSet<>();
  private final Map<Long, Set<String>> objectsByVersion = new HashMap<>();
  private final Map<String, Long> neededUntilNanos = new HashMap<>();

  private final Map<Long, Long> readableUntilNanos = new TreeMap<>();
  private Set<String> headObjects = Set.of();
  private Set<String> openAttemptIds = Set.of();
  private long deletionCount;

  public GuardedStore(EventLoop loop) {
    super(new InMemoryObjectStore(PAGE_SIZE));
    this.loop = loop;
  }

  public long getDeletionCount() {
    return deletionCount;
  }

  /** Keeps {@code version} for the retention period from {@code startNanos}. */
  public void protectVersion(long version, long startNanos) {
    long endNanos = startNanos + Node.RETENTION.period().toNanos();
    if (endNanos > loop.getNanos()) {
      readableUntilNanos.merge(version, endNanos, Math::max);
      for (String key : objectsByVersion.getOrDefault(version, Set.of())) {
        checkStored(Promise.RETENTION, key);
        neededUntilNanos.merge(key, endNanos, Math::max);
      }
    }
  }

  @Override
  public void putIfAbsent(String key, byte[] content) {
    String text =
        new String(
            content, 0, Math.min(content.length, MAX_SEARCHED_BYTES), StandardCharsets.ISO_8859_1);
    Stream.concat(
            // Cleanup's probe of the store's clock belongs to no attempt.
            StagingPrefix.findOwner(key)
                .filter(_ -> key.endsWith(StagingPrefix.PACK_SUFFIX))
                .map(StagingPrefix::attemptId)
                .stream(),
            ROW_ATTEMPT_ID.matcher(text).results().map(row -> requireNonNull(row.group(1))))
        .forEach(
            attemptId ->
                Promise.RECOVERY.checkKept(
                    durableAttemptIds.contains(attemptId),
                    "%s was stored before the intent of attempt=%s",
                    key,
                    attemptId));
    super.putIfAbsent(key, content);
  }

  @Override
  public List<DeleteFailure> deleteObjects(Collection<String> keys) {
    for (String key : keys) {
      Promise.RETENTION.checkKept(!headObjects.contains(key), "deleted %s of the head", key);
      Promise.RETENTION.checkKept(
          neededUntilNanos.getOrDefault(key, 0L) <= loop.getNanos(),
          "deleted %s of a recent or pinned version",
          key);
      Promise.RETENTION.checkKept(
          StagingPrefix.findOwner(key)
              .filter(owner -> openAttemptIds.contains(owner.attemptId()))
              .isEmpty(),
          "deleted %s of an open intent",
          key);
      deletionCount++;
    }
    return super.deleteObjects(keys);
  }

  /** Registers a version as it is published, which starts its predecessor's retention period. */
  void addVersion(long version, Set<String> objects) {
    objectsByVersion.put(version, objects);
    protectVersion(version - 1, loop.getNanos());
  }

  /** Sets the metadata objects under the head, and adds the objects of its {@code version}. */
  void setHead(long version, Set<String> objects) {
    objects.addAll(objectsByVersion.getOrDefault(version, Set.of()));
    objects.forEach(key -> checkStored(Promise.DURABILITY, key));
    headObjects = objects;
  }

  /** Finds an early expiry even if cleanup does not get to delete the version's objects. */
  void checkRetained(VersionSet retainedVersions) {
    readableUntilNanos.values().removeIf(endNanos -> endNanos <= loop.getNanos());
    for (long version : readableUntilNanos.keySet()) {
      Promise.RETENTION.checkKept(
          retainedVersions.contains(version), "the recent or pinned version=%s expired", version);
    }
  }

  void setOpenAttempts(Set<String> attemptIds) {
    openAttemptIds = attemptIds;
    durableAttemptIds.addAll(attemptIds);
  }

  private void checkStored(Promise promise, String key) {
    promise.checkKept(
        headObjects.contains(key) || findSize(key).isPresent(), "object %s does not exist", key);
  }
}
