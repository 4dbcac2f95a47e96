package dev.lockstep.parquet.metadata;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.ColumnType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;

/**
 * Parquet's page index of one row group, in the layout that compaction writes: the bounds of the
 * pages of one key column, and then the offsets of the pages of every column, which all start at
 * the same rows.
 */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
public final class PageIndex {
  /**
   * Where the index of a row group is in its file.
   *
   * @param keyColumnIndex the {@link ParquetColumn#getIndex} of the column with bounds
   */
  public record Location(long offset, int length, int keyColumnIndex) {
    /** Returns empty if {@code rowGroup} has no page index, or one with another layout. */
    public static Optional<Location> find(RowGroup rowGroup) {
      List<ColumnChunk> chunks = rowGroup.getColumns();
      ColumnChunk key =
          chunks.stream().filter(ColumnChunk::isSetColumn_index_offset).findFirst().orElse(null);
      if (key == null) {
        return Optional.empty();
      }
      long end = key.getColumn_index_offset() + key.getColumn_index_length();
      for (ColumnChunk chunk : chunks) {
        if (chunk.getOffset_index_offset() != end) {
          return Optional.empty();
        }
        end += chunk.getOffset_index_length();
      }
      long offset = key.getColumn_index_offset();
      return Optional.of(new Location(offset, Math.toIntExact(end - offset), chunks.indexOf(key)));
    }

    public long getEnd() {
      return offset + length;
    }
  }

  private final ColumnIndex keys = new ColumnIndex();
  private final List<List<PageLocation>> pagesByColumn = new ArrayList<>();
  private final long rowCount;

  /** Parses the bytes of a {@link Location}, for a row group of {@code rowCount} rows. */
  public PageIndex(ByteBuffer input, long rowCount) throws IOException {
    this.rowCount = rowCount;
    ThriftStructs.readStruct(input, keys);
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
    return keys.getNull_pagesSize();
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
