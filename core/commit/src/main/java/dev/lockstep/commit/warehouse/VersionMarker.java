package dev.lockstep.commit.warehouse;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.pack.PackId;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.ObjectSummary;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An empty object that is stored along with each metadata pack, before that is published. Without
 * it, a store that has lost its newest packs would equal one that never had them.
 *
 * @param version the last version that {@code pack} assigns
 * @param publishedVersion a version that was published before this marker was written
 */
public record VersionMarker(PackId pack, long version, long publishedVersion) {
  /** The keys sort by sequence. */
  public static final String ROOT = "versions/";

  /** The number of packs between two calls of {@link #deleteEarlierMarkers}. */
  public static final int DELETION_INTERVAL = 256;

  /** Fits one page, and gives a marker three chances. One that misses all is merely left over. */
  private static final int DELETION_WINDOW = 3 * DELETION_INTERVAL;

  private static final Pattern KEY_PATTERN =
      Pattern.compile(ROOT + "([0-9a-f]{16})-([0-9a-f]{16})-([0-9]{1,18})-([0-9]{1,18})");

  /** Returns the marker of the last pack that the highest epoch began to store. */
  static Optional<VersionMarker> findNewest(ObjectStore store) {
    return streamMarkers(store)
        .max(
            Comparator.comparing(VersionMarker::pack, LaterPacks.PACK_ORDER)
                .thenComparingLong(VersionMarker::publishedVersion));
  }

  static Stream<VersionMarker> streamMarkers(ObjectStore store) {
    return store.streamObjects(ROOT).flatMap(object -> parseKey(object.key()).stream());
  }

  /**
   * Deletes the recent markers before that of the published {@code pack}, which replaces them. The
   * listing starts near {@code pack}, because a store may read through every key that it has
   * deleted.
   */
  public static void deleteEarlierMarkers(ObjectStore store, PackId pack) {
    long firstSequence = Math.max(0, pack.sequence() - DELETION_WINDOW);
    List<String> keys =
        store.listObjects(ROOT, ROOT + HexFormat.of().toHexDigits(firstSequence)).objects().stream()
            .map(ObjectSummary::key)
            .filter(
                key ->
                    parseKey(key)
                        .filter(marker -> LaterPacks.PACK_ORDER.compare(marker.pack, pack) < 0)
                        .isPresent())
            .toList();
    var _ = store.deleteObjects(keys);
  }

  public void writeMarker(ObjectStore store) {
    HexFormat hex = HexFormat.of();
    String key =
        ROOT
            + String.join(
                "-",
                hex.toHexDigits(pack.sequence()),
                hex.toHexDigits(pack.epoch()),
                Long.toString(version),
                Long.toString(publishedVersion));
    store.putIfAbsent(key, new byte[0]);
  }

  private static Optional<VersionMarker> parseKey(String key) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new VersionMarker(
            new PackId(
                /* checkpoint= */ false,
                HexFormat.fromHexDigitsToLong(requireNonNull(matcher.group(2))),
                HexFormat.fromHexDigitsToLong(requireNonNull(matcher.group(1)))),
            Long.parseLong(requireNonNull(matcher.group(3))),
            Long.parseLong(requireNonNull(matcher.group(4)))));
  }
}
