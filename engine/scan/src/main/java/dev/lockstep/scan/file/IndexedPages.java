package dev.lockstep.scan.file;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.PageIndex;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.scan.ScanContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects pages of one row group through its page index. See journal/page-indexes.md.
 *
 * @param keyColumns the table's columns whose pages have bounds
 * @param requestRange what is fetched and cached for {@code location}, which it contains
 */
record IndexedPages(PageIndex.Location location, List<Column> keyColumns, FileRange requestRange) {
  /**
   * A smaller chunk is read whole, which costs less than one more request: adjacent chunks share a
   * request, and all lookups share them in the cache.
   */
  private static final int MIN_DIVIDED_CHUNK_BYTES = 128 << 10;

  /**
   * Consecutive pages of a row group.
   *
   * @param pagesByColumnIndex the pages of those columns that are not read whole
   */
  record Run(long firstRow, long endRow, Map<Integer, ChunkLocation> pagesByColumnIndex) {}

  /**
   * Returns the pages from the first to the last whose keys pass {@code mayMatch}. It may block.
   */
  Run selectPages(
      ScanContext context,
      Segment.Source source,
      Segment.RowGroupInfo rowGroup,
      Predicate<BoundsSource> mayMatch) {
    byte[] content = source.store().readRanges(context, List.of(requestRange)).getFirst();
    ByteBuffer input =
        ByteBuffer.wrap(
            content, (int) (location.offset() - requestRange.start()), location.length());
    try {
      PageIndex index = new PageIndex(input, location, rowGroup.rowCount());
      int firstPage = 0;
      int endPage = 0;
      for (int page = 0; page < index.getPageCount(); page++) {
        if (mayMatch.test(getPageBounds(index, page, source))) {
          firstPage = endPage == 0 ? page : firstPage;
          endPage = page + 1;
        }
      }
      return createRun(index, source.columns(), rowGroup.chunks(), firstPage, endPage);
    } catch (IOException | RuntimeException e) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "the page index of file %s is damaged: %s".formatted(source.file().location(), e),
          e);
    }
  }

  private BoundsSource getPageBounds(PageIndex index, int page, Segment.Source source) {
    return columnId -> {
      Column column = findKeyColumn(columnId);
      return column == null
          ? null
          : index.computeKeyBounds(
              page, source.columns().get(source.findColumnIndex(columnId)), column.type());
    };
  }

  @Nullable Column findKeyColumn(int columnId) {
    return Iterables.find(keyColumns, column -> column.id() == columnId, null);
  }

  private static Run createRun(
      PageIndex index,
      List<ParquetColumn> columns,
      List<ChunkLocation> chunks,
      int firstPage,
      int endPage) {
    Map<Integer, ChunkLocation> pages = new HashMap<>();
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      ParquetColumn column = columns.get(columnIndex);
      ChunkLocation chunk = chunks.get(columnIndex);
      boolean hasDictionary = index.getOffset(column, 0) != chunk.offset();
      if (hasDictionary || chunk.length() < MIN_DIVIDED_CHUNK_BYTES) {
        continue;
      }
      long start = index.getOffset(column, firstPage);
      long end = index.getOffset(column, endPage);
      checkState(
          chunk.offset() <= start && start <= end && end <= chunk.offset() + chunk.length(),
          "the pages of column %s lie outside its chunk",
          column);
      pages.put(
          columnIndex,
          new ChunkLocation(start, end - start, chunk.uncompressedLength(), chunk.codec()));
    }
    return new Run(index.getFirstRow(firstPage), index.getFirstRow(endPage), Map.copyOf(pages));
  }
}
