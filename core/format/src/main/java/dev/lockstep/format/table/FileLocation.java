package dev.lockstep.format.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.lockstep.format.data.StagingPrefix;
import dev.lockstep.format.pack.PackId;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file: a byte range of an object.
 *
 * @param objectKey relative to the warehouse, or an absolute {@code s3://} key for an imported file
 * @param checksum CRC32C of the whole range; unused for an imported file
 * @param tail present if the file can be read in ranges; always present for an imported file
 */
public record FileLocation(
    String objectKey, long offset, long length, int checksum, @Nullable Tail tail) {
  /**
   * The last {@code length} bytes of a file: its block checksums, if any, and its Parquet footer.
   *
   * @param blockChecksums those of an imported file, which cannot hold them itself; empty for any
   *     other file, and for a file that was imported in format version 1
   */
  public record Tail(int length, int checksum, ByteString blockChecksums) {
    public Tail(int length, int checksum) {
      this(length, checksum, ByteString.EMPTY);
    }
  }

  public FileLocation {
    checkArgument(offset >= 0 && length > 0, "invalid range: offset=%s, length=%s", offset, length);
  }

  /** Returns whether Lockstep only references the object, and so never deletes it. */
  public boolean isImported() {
    return isImported(objectKey);
  }

  public static boolean isImported(String objectKey) {
    return objectKey.startsWith("s3://");
  }

  /** Returns whether this is an import of format version 1, of which only the footer is checked. */
  public boolean lacksBlockChecksums() {
    return isImported() && tail != null && tail.blockChecksums().isEmpty();
  }

  /** Returns whether the object is a pack, which may hold other files too. */
  public boolean isPacked() {
    return isPacked(objectKey);
  }

  static boolean isPacked(String objectKey) {
    return !isImported(objectKey) && objectKey.endsWith(StagingPrefix.PACK_SUFFIX);
  }

  public boolean isInMetadataPack() {
    return objectKey.startsWith(PackId.ROOT);
  }

  @Override
  public String toString() {
    return isPacked() ? objectKey + "@" + offset : objectKey;
  }
}
