package dev.lockstep.format.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The object names of one table's Iceberg export. They are deleted after the version expires. */
public record ExportPrefix(long version, long tableId) {
  /** The directory of all exports. */
  public static final String ROOT = "exports/";

  private static final Pattern OBJECT_KEY = Pattern.compile(ROOT + "(\\d+)/(\\d+)/.+");

  /** Returns the prefix that covers {@code objectKey}, or empty if it is not part of an export. */
  public static Optional<ExportPrefix> findOwner(String objectKey) {
    Matcher matcher = OBJECT_KEY.matcher(objectKey);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    Long version = Longs.tryParse(requireNonNull(matcher.group(1)));
    Long tableId = Longs.tryParse(requireNonNull(matcher.group(2)));
    return version == null || tableId == null
        ? Optional.empty()
        : Optional.of(new ExportPrefix(version, tableId));
  }

  /** Returns the export's directory, without a trailing slash. */
  public String getDirectory() {
    return ROOT + version + "/" + tableId;
  }

  public String getKey(String fileName) {
    return getDirectory() + "/" + fileName;
  }

  /**
   * Returns the key of the table metadata, which is written last and so completes the export. Its
   * paths are absolute, so a copy of the warehouse at another {@code location} needs its own. The
   * "v1" files of earlier releases are ignored, because they reference imported files in place.
   */
  public String getMetadataKey(String location) {
    return getKey(
        Hashing.farmHashFingerprint64().hashString(location, UTF_8) + "/v2.metadata.json");
  }
}
