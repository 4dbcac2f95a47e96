package dev.lockstep.format.data;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the Iceberg manifest of some entries, and the files that were written for it. The exports
 * of all versions in which the table has these entries and this schema share them.
 *
 * @param lastEntryId the highest id among the entries
 * @param hash covers the ids of all entries, and whatever else decides the content
 */
public record ExportChunk(long tableId, int schemaId, long lastEntryId, long hash) {
  private static final Pattern OBJECT_KEY =
      Pattern.compile(ImportCopy.ROOT + "(\\d{1,18})/(\\d{1,9})/(\\d{1,18})-([0-9a-f]{16})/.+");

  /** Returns the chunk that has {@code objectKey}, or empty if it is in none. */
  public static Optional<ExportChunk> findOwner(String objectKey) {
    Matcher matcher = OBJECT_KEY.matcher(objectKey);
    return matcher.matches()
        ? Optional.of(
            new ExportChunk(
                Long.parseLong(requireNonNull(matcher.group(1))),
                Integer.parseInt(requireNonNull(matcher.group(2))),
                Long.parseLong(requireNonNull(matcher.group(3))),
                HexFormat.fromHexDigitsToLong(requireNonNull(matcher.group(4)))))
        : Optional.empty();
  }

  public String getKey(String fileName) {
    return "%s%d/%d/%d-%016x/%s"
        .formatted(ImportCopy.ROOT, tableId, schemaId, lastEntryId, hash, fileName);
  }

  /**
   * Returns the key of {@link #encodeEntryIds}. It is written first, and tells cleanup when to
   * delete.
   */
  public String getEntryIdsKey() {
    return getKey("entry-ids");
  }

  public static byte[] encodeEntryIds(List<Long> entryIds) {
    ByteBuffer bytes = ByteBuffer.allocate(entryIds.size() * Long.BYTES);
    entryIds.forEach(bytes::putLong);
    return bytes.array();
  }

  public static List<Long> decodeEntryIds(byte[] bytes) {
    long[] entryIds = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(entryIds);
    return Longs.asList(entryIds);
  }
}
