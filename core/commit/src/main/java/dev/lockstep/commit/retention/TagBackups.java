package dev.lockstep.commit.retention;

import com.google.protobuf.ByteString;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Copies of the tags in the object store, so that losing the catalog does not expire tagged
 * versions.
 */
public final class TagBackups {
  private static final String PREFIX = "tags/";

  private TagBackups() {}

  // Text format, because the binary encoding of a map is not canonical and retries must match.
  static void write(ObjectStore store, Tags tags) {
    StringBuilder text = new StringBuilder();
    tags.versions()
        .forEach((name, version) -> text.append(name).append(' ').append(version).append('\n'));
    byte[] content = PackTrailer.encode(ByteString.copyFromUtf8(text.toString()));
    store.putIfAbsent(PREFIX + HexFormat.of().toHexDigits(tags.changeCount()), content);
  }

  static Tags readLatest(ObjectStore store) {
    List<String> keys = listKeys(store);
    if (keys.isEmpty()) {
      return Tags.EMPTY;
    }
    String key = keys.getLast();
    SortedMap<String, Long> versions = new TreeMap<>();
    for (String line :
        PackTrailer.read(key, store.getObject(key)).toStringUtf8().lines().toList()) {
      int separator = line.indexOf(' ');
      versions.put(line.substring(0, separator), Long.parseLong(line.substring(separator + 1)));
    }
    return new Tags(HexFormat.fromHexDigitsToLong(key.substring(PREFIX.length())), versions);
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
