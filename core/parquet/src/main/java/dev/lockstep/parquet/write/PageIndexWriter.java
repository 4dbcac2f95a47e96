package dev.lockstep.parquet.write;

import com.google.common.primitives.ImmutableIntArray;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.metadata.ThriftStructs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;
import shaded.parquet.org.apache.thrift.TBase;

/**
 * Collects Parquet's page index of one file: for each row group, a {@code ColumnIndex} of each key
 * column, and then an {@code OffsetIndex} of every column. See journal/page-indexes.md.
 */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
final class PageIndexWriter {
  /**
   * All columns start their pages at the same rows. Such a page fills about two checksum blocks.
   */
  static final int PAGE_ROW_COUNT = 4_096;

  /** The file offset and the length of a serialized index. */
  record Location(long offset, int length) {}

  /** {@code columnIndex} is null for all but the key columns. */
  record ChunkIndexes(Location offsetIndex, @Nullable Location columnIndex) {}

  /** {@code keyIndexes} is by column index, and lacks a column with a page without statistics. */
  private record RowGroup(
      List<EncodedChunk> chunks, long offset, Map<Integer, ColumnIndex> keyIndexes) {}

  private final List<Integer> keyColumnIndexes;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private Map<Integer, ColumnIndex> nextKeyIndexes = new TreeMap<>();

  PageIndexWriter(List<Integer> keyColumnIndexes) {
    this.keyColumnIndexes = keyColumnIndexes;
  }

  /** Computes the bounds of the pages of the next row group, which has the given {@code rows}. */
  void describeKeys(List<ColumnBuffer> buffers, int[] rows, int start, int end) {
    for (int columnIndex : keyColumnIndexes) {
      Column column = buffers.get(columnIndex).getColumn();
      if (column.type().isNested() || column.role() != Column.Role.VALUE) {
        continue;
      }
      describePages(buffers.get(columnIndex), rows, start, end)
          .ifPresent(index -> nextKeyIndexes.put(columnIndex, index));
    }
  }

  private static Optional<ColumnIndex> describePages(
      ColumnBuffer keys, int[] rows, int start, int end) {
    ColumnIndex index = new ColumnIndex().setBoundary_order(BoundaryOrder.UNORDERED);
    ColumnBuffer page = new ColumnBuffer(keys.getColumn(), PAGE_ROW_COUNT);
    for (int first = start; first < end; first += PAGE_ROW_COUNT) {
      page = page.reuseMemory(keys.getColumn());
      page.addRows(keys, rows, first, Math.min(end, first + PAGE_ROW_COUNT));
      Statistics statistics = new ChunkStatistics(page, page.getNullCount()).toParquet();
      boolean hasOnlyNulls = page.getValueCount() == 0;
      if (!hasOnlyNulls && !statistics.isSetMin_value()) {
        return Optional.empty();
      }
      index.addToNull_pages(hasOnlyNulls);
      index.addToMin_values(
          ByteBuffer.wrap(hasOnlyNulls ? new byte[0] : statistics.getMin_value()));
      index.addToMax_values(
          ByteBuffer.wrap(hasOnlyNulls ? new byte[0] : statistics.getMax_value()));
      index.addToNull_counts(statistics.getNull_count());
    }
    return Optional.of(index);
  }

  /** Adds a row group whose {@code chunks} follow each other from {@code offset} on. */
  void addRowGroup(List<EncodedChunk> chunks, long offset) {
    rowGroups.add(new RowGroup(chunks, offset, nextKeyIndexes));
    nextKeyIndexes = new TreeMap<>();
  }

  /**
   * Appends the indexes to {@code output}, and then adds the row groups to {@code footer}.
   *
   * @param outputOffset the file offset of the start of {@code output}
   */
  void writeIndexes(ByteSink output, long outputOffset, FooterWriter footer) {
    for (RowGroup rowGroup : rowGroups) {
      Map<Integer, Location> keyIndexes = new HashMap<>();
      rowGroup.keyIndexes.forEach(
          (columnIndex, index) ->
              keyIndexes.put(columnIndex, writeIndex(index, output, outputOffset)));
      List<ChunkIndexes> indexes = new ArrayList<>();
      long chunkOffset = rowGroup.offset;
      for (EncodedChunk chunk : rowGroup.chunks) {
        // FooterWriter skips a column without pages.
        Location offsets =
            chunk.hasPages()
                ? writeIndex(createOffsetIndex(chunk.pages(), chunkOffset), output, outputOffset)
                : new Location(0, 0);
        indexes.add(new ChunkIndexes(offsets, keyIndexes.get(indexes.size())));
        chunkOffset += chunk.pages().compressedBytes();
      }
      footer.addRowGroup(rowGroup.chunks, rowGroup.offset, indexes);
    }
  }

  private static OffsetIndex createOffsetIndex(PageWriter.Pages pages, long chunkOffset) {
    OffsetIndex index = new OffsetIndex();
    ImmutableIntArray ends = pages.dataPageEnds();
    for (int page = 0; page < ends.length(); page++) {
      int start = page == 0 ? pages.dictionaryBytes() : ends.get(page - 1);
      index.addToPage_locations(
          new PageLocation(
              chunkOffset + start, ends.get(page) - start, (long) page * PAGE_ROW_COUNT));
    }
    return index;
  }

  private static Location writeIndex(TBase<?, ?> index, ByteSink output, long outputOffset) {
    int start = output.getSize();
    new ThriftStructs(output).writeStruct(index);
    return new Location(outputOffset + start, output.getSize() - start);
  }
}
