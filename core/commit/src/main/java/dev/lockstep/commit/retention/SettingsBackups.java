package dev.lockstep.commit.retention;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the tags and the period in the object store, so that losing the catalog expires no
 * version.
 */
public final class SettingsBackups {
  private static final String PREFIX = "tags/";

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
    return PREFIX + HexFormat.of().toHexDigits(settings.changeCount());
  }

  static void write(ObjectStore store, RetentionSettings settings) {
    try {
      store.putIfAbsent(getKey(settings), PackTrailer.encode(encodePayload(settings)));
    } catch (ObjectAlreadyExistsException e) {
      // A backup of format version 1 differs in its trailer alone.
      if (!isIntact(store, settings)) {
        throw e;
      }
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

  static RetentionSettings readLatest(ObjectStore store) {
    List<String> keys = listKeys(store);
    if (keys.isEmpty()) {
      return RetentionSettings.EMPTY;
    }
    String key = keys.getLast();
    SortedMap<String, Long> values = new TreeMap<>();
    for (String line :
        PackTrailer.read(key, store.getObject(key)).toStringUtf8().lines().toList()) {
      int separator = line.indexOf(' ');
      values.put(line.substring(0, separator), Long.parseLong(line.substring(separator + 1)));
    }
    Long periodMillis = values.remove(PERIOD_NAME);
    return new RetentionSettings(
        HexFormat.fromHexDigitsToLong(key.substring(PREFIX.length())),
        values,
        periodMillis == null ? null : RetentionPolicy.ofMillis(periodMillis),
        true,
        List.of());
  }

  /** Returns the highest version that the latest backup tags, or 0. */
  public static long readHighestTaggedVersion(ObjectStore store) {
    return readLatest(store).tags().values().stream().reduce(0L, Math::max);
  }

  /** Returns the keys of the backups that a newer one replaces. */
  public static List<String> listObsoleteKeys(ObjectStore store) {
    List<String> keys = listKeys(store);
    return keys.subList(0, Math.max(0, keys.size() - 1));
  }

  private static List<String> listKeys(ObjectStore store) {
    return store.streamObjects(PREFIX).map(ObjectSummary::key).toList();
  }
}
