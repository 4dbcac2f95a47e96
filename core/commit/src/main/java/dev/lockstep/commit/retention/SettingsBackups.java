package dev.lockstep.commit.retention;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the tags and the period in the object store, so that losing the catalog expires no
 * version.
 */
public final class SettingsBackups {
  private static final String PREFIX = "tags/";

  /** Nothing would reveal the loss of an only object together with the catalog. */
  private static final String SECOND_PREFIX = "tags-copy/";

  private static final Pattern KEY_PATTERN =
      Pattern.compile("(%s|%s)[0-9a-f]{16}".formatted(PREFIX, SECOND_PREFIX));

  /** No tag can have this name. */
  private static final String PERIOD_NAME = "#period_ms";

  private SettingsBackups() {}

  // Text format, because the binary encoding of a map is not canonical and retries must match.
  private static ByteString encodePayload(RetentionSettings settings) {
    SortedMap<String, Long> values = new TreeMap<>(settings.tags());
    if (settings.policy() != null) {
      values.put(PERIOD_NAME, settings.policy().period().toMillis());
    }
    StringBuilder text = new StringBuilder();
    values.forEach((name, value) -> text.append(name).append(' ').append(value).append('\n'));
    return ByteString.copyFromUtf8(text.toString());
  }

  static String getKey(RetentionSettings settings) {
    return formatKey(PREFIX, settings.changeCount());
  }

  private static String formatKey(String prefix, long changeCount) {
    return prefix + HexFormat.of().toHexDigits(changeCount);
  }

  static void write(ObjectStore store, RetentionSettings settings) {
    byte[] content = PackTrailer.encode(encodePayload(settings));
    try {
      store.putIfAbsent(getKey(settings), content);
    } catch (ObjectAlreadyExistsException e) {
      // A backup of format version 1 differs in its trailer alone.
      if (!isIntact(store, settings)) {
        throw e;
      }
    }
    store.putIfAbsent(formatKey(SECOND_PREFIX, settings.changeCount()), content);
  }

  /** Release 0.3.0 stored no second copy. */
  static void ensureSecondCopy(ObjectStore store, RetentionSettings settings) {
    String key = formatKey(SECOND_PREFIX, settings.changeCount());
    if (settings.changeCount() > 0 && settings.isBackedUp() && store.findSize(key).isEmpty()) {
      store.putIfAbsent(key, PackTrailer.encode(encodePayload(settings)));
    }
  }

  /** Stores what the first node of a restored warehouse builds its retention record from. */
  public static void writeRestored(
      ObjectStore store,
      Map<String, Long> tags,
      @Nullable RetentionPolicy policy,
      VersionSet retained) {
    write(store, new RetentionSettings(1, new TreeMap<>(tags), policy, true, List.of()));
    RetainedBackups.writeBackup(store, retained);
  }

  /** Returns whether the backup of {@code settings} exists and has their content. */
  static boolean isIntact(ObjectStore store, RetentionSettings settings) {
    String key = getKey(settings);
    try {
      return PackTrailer.read(key, store.getObject(key)).equals(encodePayload(settings));
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
        throw e;
      }
      return false;
    }
  }

  public static boolean hasBackup(ObjectStore store) {
    return !listKeys(store).isEmpty();
  }

  /**
   * Returns the stored settings if they contradict {@code settings}. A backup follows its change in
   * the catalog, so they were then read from an old catalog, or before a concurrent change.
   */
  static Optional<RetentionSettings> findNewer(ObjectStore store, RetentionSettings settings) {
    List<String> keys = listKeys(store);
    long changeCount = findLastCount(keys);
    if (keys.isEmpty()
        || changeCount < settings.changeCount()
        || (changeCount == settings.changeCount() && settings.isBackedUp())) {
      return Optional.empty();
    }
    return Optional.of(readOrSuccessor(store, changeCount))
        .filter(
            stored ->
                stored.changeCount() > settings.changeCount()
                    || !encodePayload(stored).equals(encodePayload(settings)));
  }

  static RetentionSettings readLatest(ObjectStore store) {
    List<String> keys = listKeys(store);
    return keys.isEmpty() ? RetentionSettings.EMPTY : readOrSuccessor(store, findLastCount(keys));
  }

  /** A newer backup can replace the listed one, which is then deleted before it is read. */
  private static RetentionSettings readOrSuccessor(ObjectStore store, long listedCount) {
    try {
      return read(store, listedCount);
    } catch (ObjectNotFoundException e) {
      long lastCount = findLastCount(listKeys(store));
      if (lastCount <= listedCount) {
        throw e;
      }
      return readOrSuccessor(store, lastCount);
    }
  }

  private static RetentionSettings read(ObjectStore store, long changeCount) {
    SortedMap<String, Long> values = new TreeMap<>();
    for (String line : readPayload(store, changeCount).toStringUtf8().lines().toList()) {
      int separator = line.indexOf(' ');
      values.put(line.substring(0, separator), Long.parseLong(line.substring(separator + 1)));
    }
    Long periodMillis = values.remove(PERIOD_NAME);
    return new RetentionSettings(
        changeCount,
        values,
        periodMillis == null ? null : RetentionPolicy.ofMillis(periodMillis),
        true,
        List.of());
  }

  private static ByteString readPayload(ObjectStore store, long changeCount) {
    String key = formatKey(PREFIX, changeCount);
    try {
      return PackTrailer.read(key, store.getObject(key));
    } catch (LockstepException e) {
      String secondKey = formatKey(SECOND_PREFIX, changeCount);
      if (e.getCode() != ErrorCode.DATA_CORRUPTED || store.findSize(secondKey).isEmpty()) {
        throw e;
      }
      return PackTrailer.read(secondKey, store.getObject(secondKey));
    }
  }

  /** Returns the highest version that the latest backup tags, or 0. */
  public static long readHighestTaggedVersion(ObjectStore store) {
    return readLatest(store).tags().values().stream().reduce(0L, Math::max);
  }

  /** Returns the keys of the backups that a newer one replaces. */
  public static List<String> listObsoleteKeys(ObjectStore store) {
    List<String> keys = listKeys(store);
    long lastCount = findLastCount(keys);
    return keys.stream().filter(key -> parseCount(key) < lastCount).toList();
  }

  private static long findLastCount(List<String> keys) {
    return keys.stream().mapToLong(SettingsBackups::parseCount).max().orElse(0);
  }

  private static long parseCount(String key) {
    return HexFormat.fromHexDigitsToLong(key.substring(key.indexOf('/') + 1));
  }

  private static List<String> listKeys(ObjectStore store) {
    return store
        .streamObjects("tags")
        .map(ObjectSummary::key)
        .filter(KEY_PATTERN.asMatchPredicate())
        .toList();
  }
}
