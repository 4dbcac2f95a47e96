package dev.lockstep.commit.retention;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.commit.HeadTracker;
import dev.lockstep.commit.proto.RetentionProtos.ClosedTimesRecord;
import dev.lockstep.commit.warehouse.RootEntry;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Messages;
import dev.lockstep.storage.ObjectStore;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The times up to which a version is recorded to have been the latest. A commit gets its time
 * before its pack is stored, so during an outage a version with an earlier time can still follow.
 * See journal/closed-times.md. Blocking and thread-safe.
 *
 * <p>A time is closed in a transaction that checks the root entry, so the closed time of a version
 * is final once a later version is published. It is then copied to the store, from where it returns
 * to a catalog that was restored or has restarted from old disks.
 */
final class ClosedTimes {
  private static final String PATH = "/closed-times";
  private static final String PREFIX = "closed-times/";
  private static final Pattern KEY_PATTERN =
      Pattern.compile(PREFIX + "([0-9a-f]{16})-([0-9a-f]{16})");

  /** An outage adds one version. It exceeds the number of tags, which can each retain one. */
  private static final int MAX_VERSION_COUNT = 2_000;

  /** The closed times, of which those before {@code finalVersion} no longer change. */
  record State(SortedMap<Long, Long> microsByVersion, long finalVersion) {
    /** Returns the first version up to {@code maxVersion} that is closed at {@code micros}. */
    OptionalLong findVersion(long micros, long maxVersion) {
      return microsByVersion.headMap(maxVersion + 1).entrySet().stream()
          .filter(entry -> entry.getValue() >= micros)
          .mapToLong(Map.Entry::getKey)
          .findFirst();
    }
  }

  private final Catalog catalog;
  private final ObjectStore store;
  private final HeadTracker heads;
  private final Set<String> storedKeys = ConcurrentHashMap.newKeySet();
  private volatile State state = new State(ImmutableSortedMap.of(), -1);

  /** The catalog connection that was last compared with the store. */
  private volatile OptionalLong checkedConnectionId = OptionalLong.empty();

  ClosedTimes(Catalog catalog, ObjectStore store, HeadTracker heads) {
    this.catalog = catalog;
    this.store = store;
    this.heads = heads;
  }

  State getCachedState() {
    return state;
  }

  /** Reads the catalog. The caller has seen that {@code publishedVersion} is published. */
  State readState(long publishedVersion) {
    return mergeState(parseEntry(catalog.read(PATH)), publishedVersion);
  }

  /** Closes {@code micros}, unless {@code version} is not the latest or another node interferes. */
  void tryCloseTime(long version, long micros) {
    RootEntry root = RootEntry.readLatest(catalog);
    if (root.pointer().version() != version) {
      // The sequencer may have died before it gave that root to the witnesses.
      var _ = heads.readFromCatalog();
      return;
    }
    Optional<Entry> entry = catalog.read(PATH);
    SortedMap<Long, Long> times = parseEntry(entry);
    times.merge(version, micros, Math::max);
    if (times.size() <= MAX_VERSION_COUNT) {
      var _ =
          catalog.transact(
              new Operation.Check(RootEntry.PATH, root.revision()), createWrite(entry, times));
    }
  }

  /**
   * Copies final times to the store, and deletes those of versions that are not {@code retained}.
   */
  void updateBackups(long publishedVersion, VersionSet retained) {
    if (!checkedConnectionId.equals(OptionalLong.of(catalog.getConnectionId()))) {
      adoptStoredTimes();
    }
    Optional<Entry> entry = catalog.read(PATH);
    SortedMap<Long, Long> times = parseEntry(entry);
    var _ = mergeState(times, publishedVersion);
    Map<Long, Long> expired = Maps.filterKeys(times, version -> !retained.contains(version));
    if (!expired.isEmpty()) {
      // A key that is not deleted returns to the catalog later, and is then deleted again.
      var _ = store.deleteObjects(listKeys(expired));
      expired.clear();
      var _ = catalog.transact(createWrite(entry, times));
    }
    List<String> finalKeys = listKeys(times.headMap(publishedVersion));
    storedKeys.retainAll(finalKeys);
    for (String key : finalKeys) {
      if (!storedKeys.contains(key)) {
        store.putIfAbsent(key, new byte[0]);
        storedKeys.add(key);
      }
    }
    removeExpired(retained);
  }

  /** Returns whether this node knows a closed time that it has not stored. */
  boolean hasUnstoredTime() {
    return !storedKeys.containsAll(listKeys(state.microsByVersion));
  }

  /** Gives the catalog the times that only the store or this node has. */
  void adoptStoredTimes() {
    long connectionId = catalog.getConnectionId();
    SortedMap<Long, Long> known = new TreeMap<>(state.microsByVersion);
    store
        .streamObjects(PREFIX)
        .map(object -> KEY_PATTERN.matcher(object.key()))
        .filter(Matcher::matches)
        .forEach(key -> known.merge(parseHex(key.group(1)), parseHex(key.group(2)), Math::max));
    if (!known.isEmpty() && !tryAddTimes(known) && !tryAddTimes(known)) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "the catalog did not confirm the closed times of the store");
    }
    checkedConnectionId = OptionalLong.of(connectionId);
  }

  private boolean tryAddTimes(SortedMap<Long, Long> added) {
    Optional<Entry> entry = catalog.read(PATH);
    SortedMap<Long, Long> times = mergeTimes(parseEntry(entry), added);
    return times.equals(parseEntry(entry))
        || catalog.transact(createWrite(entry, times)) instanceof TransactionResult.Applied;
  }

  private synchronized State mergeState(SortedMap<Long, Long> times, long publishedVersion) {
    state =
        new State(
            mergeTimes(state.microsByVersion, times),
            Math.max(state.finalVersion, publishedVersion));
    return state;
  }

  private synchronized void removeExpired(VersionSet retained) {
    state =
        new State(
            new TreeMap<>(Maps.filterKeys(state.microsByVersion, retained::contains)),
            state.finalVersion);
  }

  private static SortedMap<Long, Long> mergeTimes(Map<Long, Long> first, Map<Long, Long> second) {
    SortedMap<Long, Long> merged = new TreeMap<>(first);
    second.forEach((version, micros) -> merged.merge(version, micros, Math::max));
    return merged;
  }

  private static List<String> listKeys(Map<Long, Long> times) {
    return times.entrySet().stream()
        .map(entry -> "%s%016x-%016x".formatted(PREFIX, entry.getKey(), entry.getValue()))
        .toList();
  }

  private static long parseHex(@Nullable String digits) {
    return HexFormat.fromHexDigitsToLong(String.valueOf(digits));
  }

  private static SortedMap<Long, Long> parseEntry(Optional<Entry> entry) {
    return new TreeMap<>(
        entry
            .map(found -> Messages.parse(ClosedTimesRecord.parser(), found.value()))
            .orElse(ClosedTimesRecord.getDefaultInstance())
            .getMicrosByVersionMap());
  }

  private static Operation createWrite(Optional<Entry> entry, Map<Long, Long> times) {
    var value = ClosedTimesRecord.newBuilder().putAllMicrosByVersion(times).build().toByteString();
    return entry.isEmpty()
        ? new Operation.Create(PATH, value)
        : new Operation.Update(PATH, entry.get().revision(), value);
  }
}
