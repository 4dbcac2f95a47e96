package dev.lockstep.parquet.metadata;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.ColumnType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;

/**
 * Parquet's page index of one row group, in the layout that compaction writes: the bounds of the
 * pages of a few key columns, and then the offsets of the pages of every column, which all start at
 * the same rows.
 */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
public final class PageIndex {
  /**
   * Where the index of a row group is in its file.
   *
   * @param keyColumnIndexes the {@link ParquetColumn#getIndex} of each column with bounds, in order
   */
  public record Location(long offset, int length, List<Integer> keyColumnIndexes) {
    /** Returns empty if {@code rowGroup} has no page index, or one with another layout. */
    public static Optional<Location> find(RowGroup rowGroup) {
      List<ColumnChunk> chunks = rowGroup.getColumns();
      List<Integer> keyIndexes =
          IntStream.range(0, chunks.size())
              .filter(index -> chunks.get(index).isSetColumn_index_offset())
              .boxed()
              .toList();
      if (keyIndexes.isEmpty()) {
        return Optional.empty();
      }
      long offset = chunks.get(keyIndexes.getFirst()).getColumn_index_offset();
      long end = offset;
      for (int index : keyIndexes) {
        if (chunks.get(index).getColumn_index_offset() != end) {
          return Optional.empty();
        }
        end += chunks.get(index).getColumn_index_length();
      }
      for (ColumnChunk chunk : chunks) {
        if (chunk.getOffset_index_offset() != end) {
          return Optional.empty();
        }
        end += chunk.getOffset_index_length();
      }
      return Optional.of(new Location(offset, Math.toIntExact(end - offset), keyIndexes));
    }

    public long getEnd() {
      return offset + length;
    }
  }

  private final Map<Integer, ColumnIndex> keysByColumnIndex = new HashMap<>();
  private final int pageCount;
  private final List<List<PageLocation>> pagesByColumn = new ArrayList<>();
  private final long rowCount;

  /** Parses the bytes of {@code location}, for a row group of {@code rowCount} rows. */
  public PageIndex(ByteBuffer input, Location location, long rowCount) throws IOException {
    this.rowCount = rowCount;
    for (int columnIndex : location.keyColumnIndexes) {
      ColumnIndex keys = new ColumnIndex();
      ThriftStructs.readStruct(input, keys);
      keysByColumnIndex.put(columnIndex, keys);
    }
    this.pageCount =
        keysByColumnIndex.get(location.keyColumnIndexes.getFirst()).getNull_pagesSize();
    while (input.hasRemaining()) {
      OffsetIndex offsets = new OffsetIndex();
      ThriftStructs.readStruct(input, offsets);
      List<PageLocation> pages = offsets.getPage_locations();
      pagesByColumn.add(pages);
      checkState(pages.size() == getPageCount(), "the columns have different page counts");
      for (int page = 0; page < pages.size(); page++) {
        checkState(
            pages.get(page).getFirst_row_index() == getFirstRow(page),
            "the columns start page %s at different rows",
            page);
      }
    }
  }

  public int getPageCount() {
    return pageCount;
  }

  /** Returns the row count for the page after the last. */
  public long getFirstRow(int page) {
    return page == getPageCount()
        ? rowCount
        : pagesByColumn.getFirst().get(page).getFirst_row_index();
  }

  /** Returns the file offset of a page's header, or the end of the chunk after the last page. */
  public long getOffset(ParquetColumn column, int page) {
    List<PageLocation> pages = pagesByColumn.get(column.getIndex());
    return page == pages.size()
        ? pages.getLast().getOffset() + pages.getLast().getCompressed_page_size()
        : pages.get(page).getOffset();
  }

  /** Returns bounds that hold for a page of {@code keyColumn} after a cast to {@code type}. */
  public ColumnBounds computeKeyBounds(int page, ParquetColumn keyColumn, ColumnType type) {
    ColumnIndex keys = keysByColumnIndex.get(keyColumn.getIndex());
    if (keys.getNull_pages().get(page)) {
      return ColumnBounds.ONLY_NULLS;
    }
    Statistics statistics =
        new Statistics()
            .setMin_value(keys.getMin_values().get(page))
            .setMax_value(keys.getMax_values().get(page))
            .setNull_count(keys.getNull_counts().get(page));
    return new StatisticsReader(keyColumn, type, /* hasTypeOrder= */ true)
        .readBounds(
            new ColumnMetaData()
                .setNum_values(getFirstRow(page + 1) - getFirstRow(page))
                .setStatistics(statistics));
  }
}
