package dev.lockstep.format.table;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.proto.TableProtos;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * A hash table inside a Parquet file, from the values of one key column to their row groups. Being
 * a part of the file, it is verified, copied and erased with it. See journal/key-index.md.
 *
 * <p>The upper half of a value's hash selects a page. A page has a big-endian 16-bit count, and
 * that many 24-bit entries: a fingerprint from the lower half, times the number of row groups, plus
 * the index of the row group. A page that has overflowed has a count above its capacity.
 *
 * @param offset of the first page in the file
 */
public record StoredKeyIndex(int columnId, long offset, int pageCount, int rowGroupCount) {
  public static final int PAGE_BYTES = 2_048;

  /** With more, a fingerprint would be too short. */
  public static final int MAX_ROW_GROUP_COUNT = 1_024;

  private static final int ENTRY_BYTES = 3;
  private static final int ENTRY_LIMIT = 1 << (ENTRY_BYTES * Byte.SIZE);
  private static final int PAGE_CAPACITY = (PAGE_BYTES - Short.BYTES) / ENTRY_BYTES;

  /** Four standard deviations below the capacity. */
  private static final int MEAN_ENTRY_COUNT = 585;

  public StoredKeyIndex {
    checkArgument(
        offset >= 0 && pageCount > 0 && rowGroupCount > 0 && rowGroupCount <= MAX_ROW_GROUP_COUNT,
        "invalid key index: offset=%s, pageCount=%s, rowGroupCount=%s",
        offset,
        pageCount,
        rowGroupCount);
  }

  /** Describes the index of {@code hashesByRowGroup}, for {@link #encodePages}. */
  public static StoredKeyIndex create(int columnId, long offset, List<long[]> hashesByRowGroup) {
    int entryCount = hashesByRowGroup.stream().mapToInt(hashes -> hashes.length).sum();
    return new StoredKeyIndex(
        columnId, offset, Math.ceilDiv(entryCount, MEAN_ENTRY_COUNT), hashesByRowGroup.size());
  }

  public static long hashValue(Value value) {
    return Hashing.farmHashFingerprint64().hashBytes(value.bytes().toByteArray()).asLong();
  }

  public int findPage(long hash) {
    return (int) (((hash >>> Integer.SIZE) * pageCount) >>> Integer.SIZE);
  }

  /** Returns the offset in the file of {@code page}, or of the end for {@code pageCount}. */
  public long getPageOffset(int page) {
    return offset + (long) page * PAGE_BYTES;
  }

  private int computeFirstEntry(long hash) {
    return Integer.remainderUnsigned((int) hash, ENTRY_LIMIT / rowGroupCount) * rowGroupCount;
  }

  public byte[] encodePages(List<long[]> hashesByRowGroup) {
    ByteBuffer pages = ByteBuffer.allocate(Math.multiplyExact(pageCount, PAGE_BYTES));
    int[] counts = new int[pageCount];
    for (int rowGroup = 0; rowGroup < rowGroupCount; rowGroup++) {
      for (long hash : hashesByRowGroup.get(rowGroup)) {
        int page = findPage(hash);
        int index = counts[page]++;
        if (index < PAGE_CAPACITY) {
          int entry = computeFirstEntry(hash) + rowGroup;
          int entryOffset = page * PAGE_BYTES + Short.BYTES + index * ENTRY_BYTES;
          pages
              .putShort(entryOffset, (short) (entry >>> Byte.SIZE))
              .put(entryOffset + Short.BYTES, (byte) entry);
        }
      }
    }
    for (int page = 0; page < pageCount; page++) {
      pages.putShort(page * PAGE_BYTES, (short) Math.min(counts[page], PAGE_CAPACITY + 1));
    }
    return pages.array();
  }

  /** Adds the row groups that may have a value with {@code hash}, given the content of its page. */
  public void addRowGroups(ByteBuffer page, long hash, BitSet rowGroups) {
    int count = Short.toUnsignedInt(page.getShort(0));
    if (count > PAGE_CAPACITY) {
      rowGroups.set(0, rowGroupCount);
      return;
    }
    int firstEntry = computeFirstEntry(hash);
    for (int index = 0; index < count; index++) {
      // This reads the byte before the entry too.
      int rowGroup =
          (page.getInt(Short.BYTES + index * ENTRY_BYTES - 1) & (ENTRY_LIMIT - 1)) - firstEntry;
      if (rowGroup >= 0 && rowGroup < rowGroupCount) {
        rowGroups.set(rowGroup);
      }
    }
  }

  TableProtos.StoredKeyIndex toProto() {
    return TableProtos.StoredKeyIndex.newBuilder()
        .setColumnId(columnId)
        .setOffset(offset)
        .setPageCount(pageCount)
        .setRowGroupCount(rowGroupCount)
        .build();
  }

  static StoredKeyIndex fromProto(TableProtos.StoredKeyIndex proto) {
    return new StoredKeyIndex(
        proto.getColumnId(), proto.getOffset(), proto.getPageCount(), proto.getRowGroupCount());
  }
}
