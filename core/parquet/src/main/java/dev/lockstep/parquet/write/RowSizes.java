package dev.lockstep.parquet.write;

import dev.lockstep.format.table.DataFile;
import java.util.List;

/**
 * The sizes of the rows in some column buffers, as if NULLs, which have none, were spread evenly.
 */
public final class RowSizes {
  private final List<ColumnBuffer> binaryBuffers;
  private final long fixedRowBytes;
  private final long binaryBytes;

  public RowSizes(List<ColumnBuffer> buffers) {
    this.binaryBuffers = buffers.stream().filter(ColumnBuffer::isBinary).toList();
    long valueCount = buffers.stream().mapToLong(ColumnBuffer::getValueCount).sum();
    this.fixedRowBytes =
        Math.ceilDiv(
            Math.max(1, valueCount) * DataFile.BYTES_PER_VALUE,
            Math.max(1, buffers.getFirst().getRowCount()));
    this.binaryBytes = binaryBuffers.stream().mapToLong(ColumnBuffer::getByteCount).sum();
  }

  /** Returns the size of all {@code rowCount} rows. */
  public long getTotalBytes(int rowCount) {
    return binaryBytes + fixedRowBytes * rowCount;
  }

  /**
   * Returns the least end, up to {@code maxEnd}, at which the {@code rows} from index {@code start}
   * on have {@code targetBytes}.
   */
  public int findEnd(int[] rows, int start, int maxEnd, long targetBytes) {
    if (getTotalBytes(maxEnd - start) < targetBytes) {
      return maxEnd;
    }
    int end = start;
    for (long byteCount = 0; end < maxEnd && byteCount < targetBytes; end++) {
      byteCount += fixedRowBytes;
      for (ColumnBuffer buffer : binaryBuffers) {
        byteCount += buffer.getRowLength(rows[end]);
      }
    }
    return end;
  }
}
