package dev.lockstep.commit.warehouse;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.root.PackSummary;
import dev.lockstep.storage.ObjectStore;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty object that records where a catalog restore ended the previous history. Cleanup keeps
 * it, so a later restore can detect packs that a copy has added to that history.
 *
 * @param fencedEpoch the highest epoch that had stored a pack
 * @param restoredEpoch the epoch of the restore's own pack
 * @param highestVersion the highest version that the previous history had assigned
 */
record RestoreMarker(long fencedEpoch, long restoredEpoch, long highestVersion) {
  static final String ROOT = "restores/";
  private static final Pattern KEY_PATTERN =
      Pattern.compile(ROOT + "([0-9a-f]{16})-([0-9a-f]{16})-([0-9]{1,18})");

  static List<RestoreMarker> listMarkers(ObjectStore store) {
    return store
        .streamObjects(ROOT)
        .map(object -> KEY_PATTERN.matcher(object.key()))
        .filter(Matcher::matches)
        .map(
            matcher ->
                new RestoreMarker(
                    HexFormat.fromHexDigitsToLong(requireNonNull(matcher.group(1))),
                    HexFormat.fromHexDigitsToLong(requireNonNull(matcher.group(2))),
                    Long.parseLong(requireNonNull(matcher.group(3)))))
        .toList();
  }

  String getObjectKey() {
    HexFormat hex = HexFormat.of();
    return ROOT
        + String.join(
            "-",
            hex.toHexDigits(fencedEpoch),
            hex.toHexDigits(restoredEpoch),
            Long.toString(highestVersion));
  }

  /**
   * Returns whether {@code pack}, of an epoch before {@link #restoredEpoch}, comes from a store
   * without this restore's fence. Behind a fence, {@link #fencedEpoch} can still store unpublished
   * commits, and a later epoch only its first pack, which assigns no version.
   */
  boolean isContradictedBy(PackSummary pack) {
    long version =
        pack.pointer().head().pack().epoch() > fencedEpoch
            ? pack.pointer().version()
            : pack.publishedVersion().orElse(0);
    return version > highestVersion;
  }
}
