package dev.lockstep.format.table;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.format.proto.TableProtos;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/**
 * The positions of the deleted rows of a data file, which then equals a file without these rows:
 * they are not live, and replace no older row. See journal/deletion-vectors.md.
 *
 * @param location the result of {@link #encodePositions}, in a pack that holds no rows
 * @param rowCount the number of positions
 * @param objectVersion the version that first referenced the pack; 0 until it is committed
 * @param deleteVersion at most the version that first deleted one of the rows
 * @param deleteEpochSecond at most the time of that version. Both schedule the erasure.
 */
public record DeletionVector(
    FileLocation location,
    long rowCount,
    long objectVersion,
    long deleteVersion,
    long deleteEpochSecond) {
  /** A larger file is rewritten instead. */
  public static final long MAX_FILE_ROW_COUNT = Integer.MAX_VALUE;

  /**
   * The number of 32-bit bitmaps, which is 1, and the upper half of their positions, which is 0.
   */
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  public DeletionVector {
    checkArgument(rowCount > 0, "rowCount=%s is not positive", rowCount);
  }

  /** Returns the portable form of a 64-bit Roaring bitmap, which Iceberg's vectors hold too. */
  public static byte[] encodePositions(RoaringBitmap positions) {
    RoaringBitmap compressed = positions.clone();
    compressed.runOptimize();
    ByteBuffer bytes =
        ByteBuffer.allocate(HEADER_BYTES + compressed.serializedSizeInBytes())
            .order(ByteOrder.LITTLE_ENDIAN);
    compressed.serialize(bytes.putLong(1).putInt(0));
    return bytes.array();
  }

  /** Returns a thread-safe view of {@code bytes}, whose checksum has been verified. */
  public static ImmutableRoaringBitmap decodePositions(byte[] bytes) {
    return new ImmutableRoaringBitmap(
        ByteBuffer.wrap(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES));
  }

  DeletionVector assignVersion(long version) {
    return objectVersion == 0
        ? new DeletionVector(location, rowCount, version, deleteVersion, deleteEpochSecond)
        : this;
  }

  TableProtos.DeletionVector toProto() {
    return TableProtos.DeletionVector.newBuilder()
        .setObjectKey(location.objectKey())
        .setOffset(location.offset())
        .setLength(location.length())
        .setChecksum(location.checksum())
        .setRowCount(rowCount)
        .setObjectVersion(objectVersion)
        .setDeleteVersion(deleteVersion)
        .setDeleteEpochSecond(deleteEpochSecond)
        .build();
  }

  static DeletionVector fromProto(TableProtos.DeletionVector proto) {
    return new DeletionVector(
        new FileLocation(
            proto.getObjectKey(),
            proto.getOffset(),
            proto.getLength(),
            proto.getChecksum(),
            /* tail= */ null),
        proto.getRowCount(),
        proto.getObjectVersion(),
        proto.getDeleteVersion(),
        proto.getDeleteEpochSecond());
  }
}
