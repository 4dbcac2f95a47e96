package dev.lockstep.format.data;

import com.google.protobuf.ByteString;
import dev.lockstep.format.Checksums;
import dev.lockstep.format.pack.PackTrailer;
import dev.lockstep.format.table.FileLocation;
import java.io.ByteArrayOutputStream;

/**
 * Builds one object from many small Parquet files, followed by a trailer with the commit's change
 * set. Not thread-safe.
 */
public final class DataPack {
  private final String objectKey;
  private final ByteArrayOutputStream content = new ByteArrayOutputStream();

  public DataPack(String objectKey) {
    this.objectKey = objectKey;
  }

  public String getObjectKey() {
    return objectKey;
  }

  public int getSize() {
    return content.size();
  }

  public FileLocation addFile(byte[] parquetFile) {
    FileLocation location =
        new FileLocation(
            objectKey, content.size(), parquetFile.length, Checksums.compute(parquetFile), null);
    content.writeBytes(parquetFile);
    return location;
  }

  /**
   * Returns the object's content. {@code changeSet} is empty for a pack that does not complete its
   * attempt.
   */
  public byte[] finish(ByteString changeSet) {
    content.writeBytes(PackTrailer.encode(changeSet));
    return content.toByteArray();
  }

  /** Returns the encoded change set of a stored pack. */
  public static ByteString readChangeSet(String objectKey, byte[] pack) {
    return PackTrailer.read(objectKey, pack);
  }
}
