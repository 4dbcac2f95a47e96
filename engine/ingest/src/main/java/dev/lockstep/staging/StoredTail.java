package dev.lockstep.staging;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.format.Checksums;
import dev.lockstep.format.table.FileLocation;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.storage.ObjectStore;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The verified end of a stored Parquet file, which for a file without a tail is all of it. */
public final class StoredTail {
  private final FileLocation location;
  private final byte[] bytes;

  private StoredTail(FileLocation location, byte[] bytes) {
    this.location = location;
    this.bytes = bytes;
  }

  public static long getLength(FileLocation location) {
    return location.tail() == null ? location.length() : location.tail().length();
  }

  /** Throws {@code DATA_CORRUPTED} if the bytes do not have the checksum of {@code location}. */
  public static StoredTail read(ObjectStore store, FileLocation location) {
    int length = Math.toIntExact(getLength(location));
    byte[] bytes =
        store.getRange(
            location.objectKey(), location.offset() + location.length() - length, length);
    Checksums.verify(
        ByteBuffer.wrap(bytes),
        location.tail() == null ? location.checksum() : location.tail().checksum(),
        location);
    return new StoredTail(location, bytes);
  }

  /** Stages a file that has no tail again, as an object of its own. */
  public FileLocation stageCopy(Stager stager) {
    checkState(location.tail() == null, "%s has a tail", location);
    return stager.uploadContent(bytes);
  }

  byte[] getBytes() {
    return bytes;
  }

  /** Throws {@link InvalidInputException} if the file is not Parquet. */
  public ParquetFooter parseFooter() {
    int footerOffset = bytes.length - ParquetFooter.getTailLength(bytes, bytes.length);
    return ParquetFooter.parse(
        Arrays.copyOfRange(bytes, footerOffset, bytes.length), location.length());
  }
}
