package dev.lockstep.commit.retention;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import dev.lockstep.storage.ObjectStore;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Empty objects that name the versions which were pinned in a generation, so that a catalog that
 * restarts from old disks expires none of them early.
 */
final class PinBackups {
  private static final String PREFIX = "pins/";
  private static final Pattern KEY_PATTERN =
      Pattern.compile(PREFIX + "([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{16})");

  private record PinBackup(String key, long rotationCount, VersionSet versions) {}

  private PinBackups() {}

  static void writeBackups(ObjectStore store, long rotationCount, VersionSet versions) {
    for (Range<Long> range : versions.ranges().asRanges()) {
      store.putIfAbsent(
          "%s%016x-%016x-%016x"
              .formatted(PREFIX, rotationCount, range.lowerEndpoint(), range.upperEndpoint()),
          new byte[0]);
    }
  }

  /** Returns the retained versions whose pins {@code record} lacks. */
  static VersionSet findLostPins(ObjectStore store, RetentionRecord record) {
    return VersionSet.union(
            listBackups(store).stream()
                .filter(backup -> record.lacksPin(backup.rotationCount, backup.versions))
                .map(PinBackup::versions)
                .toList())
        .intersect(record.retained());
  }

  /**
   * Deletes the backups of dropped generations, and those of an earlier catalog's later ones.
   *
   * @param recordReader runs after the listing, and returns a record that has regained its pins
   */
  static void deleteObsoleteBackups(ObjectStore store, Supplier<RetentionRecord> recordReader) {
    List<PinBackup> backups = listBackups(store);
    if (backups.isEmpty()) {
      return;
    }
    RetentionRecord record = recordReader.get();
    // A key that is not deleted is listed again the next time.
    var _ =
        store.deleteObjects(
            backups.stream()
                .filter(backup -> record.findGeneration(backup.rotationCount).isEmpty())
                .map(PinBackup::key)
                .toList());
  }

  private static List<PinBackup> listBackups(ObjectStore store) {
    return store
        .streamObjects(PREFIX)
        .map(object -> KEY_PATTERN.matcher(object.key()))
        .filter(Matcher::matches)
        .map(
            key ->
                new PinBackup(
                    requireNonNull(key.group()),
                    parseGroup(key, 1),
                    VersionSet.fromEndpoints(List.of(parseGroup(key, 2), parseGroup(key, 3)))))
        .toList();
  }

  private static long parseGroup(Matcher key, int group) {
    return HexFormat.fromHexDigitsToLong(requireNonNull(key.group(group)));
  }
}
