package dev.lockstep.format.data;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.table.FileLocation;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds one object from many small Parquet files, followed by a trailer with the commit's change
 * set. Not thread-safe.
 */
public final class DataPack {
  /** Up to this size, a commit's files are sent to its dataset's replicas, packed or not. */
  public static final int MAX_PUSHED_FILE_BYTES = 3 << 20;

  private final String objectKey;
  private final List<byte[]> parts = new ArrayList<>();
  private int size;

  public DataPack(String objectKey) {
    this.objectKey = objectKey;
  }

  public String getObjectKey() {
    return objectKey;
  }

  public int getSize() {
    return size;
  }

  /** The caller must not modify {@code parquetFile} afterwards. */
  public FileLocation addFile(byte[] parquetFile) {
    FileLocation location =
        new FileLocation(objectKey, size, parquetFile.length, Checksums.compute(parquetFile), null);
    parts.add(parquetFile);
    size += parquetFile.length;
    return location;
  }

  /**
   * Returns the object's content. {@code changeSet} is empty for a pack that does not complete its
   * attempt.
   */
  public byte[] finish(ByteString changeSet) {
    parts.add(PackTrailer.encode(changeSet));
    return Bytes.concat(parts.toArray(byte[][]::new));
  }

  /** Returns the encoded change set of a stored pack. */
  public static ByteString readChangeSet(String objectKey, byte[] pack) {
    return PackTrailer.read(objectKey, pack);
  }
}
