package dev.lockstep.parquet.write;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.StoredKeyIndex;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.metadata.ParquetFooter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one Parquet file in memory. Not thread-safe.
 *
 * <p>Most files hold a few hundred rows, so the fixed cost per file dominates. This class therefore
 * writes pages and the footer directly, with no Bloom filter or schema copy. See
 * journal/parquet-encoding.md.
 */
public final class ParquetEncoder {
  /** DuckDB's own row group size, which is its unit of parallelism. */
  public static final int MAX_ROW_GROUP_ROW_COUNT = 122_880;

  /** Encoding holds a long value in a column buffer, a page and the output, which all double. */
  public static final int VALUE_COPY_COUNT = 6;

  private static final byte[] MAGIC = ParquetFooter.MAGIC.getBytes(US_ASCII);

  /** parquet-java ignores string statistics unless it can parse the writer's name and version. */
  public static final String CREATED_BY = "lockstep version 1.0.0";

  /** A smaller row group is encoded sooner than its columns are handed to other threads. */
  private static final int MIN_PARALLEL_ROW_COUNT = 16_384;

  private static final long TYPICAL_CHUNK_METADATA_BYTES = 100;
  private static final long TYPICAL_VALUE_BYTES = 4;
  private static final long MAX_RESERVED_BYTES = 64 << 20;

  /** The metadata of a chunk stays on the heap until the file is finished. */
  private static final int MAX_CHUNK_COUNT = 32_768;

  private final List<Column> columns;
  private final EncodingProfile profile;
  private final ByteSink output;
  private final FooterWriter footer;

  /** The bounds of each column, from the first row group on. */
  private final List<ColumnBounds> bounds = new ArrayList<>();

  private long rowCount;
  private long decodedBytes;
  private long nullCount;
  private long drainedBytes;
  private @Nullable PageIndexWriter pageIndex;
  private int pageIndexBytes;
  private @Nullable KeyIndexWriter keyIndexWriter;
  private Optional<StoredKeyIndex> keyIndex = Optional.empty();

  public ParquetEncoder(List<Column> columns) {
    this(columns, EncodingProfile.PORTABLE);
  }

  public ParquetEncoder(List<Column> columns, EncodingProfile profile) {
    this.profile = profile;
    this.output = ByteSink.createPooled(MAGIC.length);
    this.columns = List.copyOf(columns);
    this.footer = new FooterWriter(this.columns, ColumnShredder.writesGroups(columns, profile));
    output.write(MAGIC);
  }

  /** Writes {@code rows}, which have the form of {@link RowReader#readRow} and are not empty. */
  public void writeRowGroup(List<@Nullable Object[]> rows) {
    ObjIntConsumer<ColumnBuffer> filler =
        (values, columnIndex) -> {
          for (@Nullable Object[] row : rows) {
            values.addObject(row[columnIndex]);
          }
        };
    if (rows.size() < MIN_PARALLEL_ROW_COUNT
        || profile == EncodingProfile.FAST
        || footer.hasGroups()) {
      writeRowGroup(rows.size(), filler);
      return;
    }
    writeChunks(
        IntStream.range(0, columns.size())
            .parallel()
            .mapToObj(
                index -> {
                  ColumnBuffer values = new ColumnBuffer(columns.get(index), rows.size());
                  filler.accept(values, index);
                  return EncodedChunk.Buffered.encodeColumn(values, null);
                })
            .toList());
  }

  /**
   * Writes a row group on this thread, with one set of buffers for all columns.
   *
   * @param filler adds {@code groupRowCount} values of the column at an index to an empty buffer
   */
  public void writeRowGroup(int groupRowCount, ObjIntConsumer<ColumnBuffer> filler) {
    checkArgument(groupRowCount > 0, "groupRowCount=%s is not positive", groupRowCount);
    long offset = getSize();
    PageWriter writer = startRowGroup(groupRowCount);
    ColumnBuffer values = ColumnBuffer.createPooled(columns.getFirst(), groupRowCount);
    ColumnShredder shredder = new ColumnShredder(columns, profile);
    List<EncodedChunk> chunks = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      values = values.reuseMemory(columns.get(index));
      filler.accept(values, index);
      chunks.add(EncodedChunk.encodeColumn(values, shredder.shredColumn(values), profile, writer));
    }
    values.releaseMemory();
    writer.releaseBuffers();
    addRowGroup(chunks, offset);
  }

  /** Writes a row group, given the values of each column. */
  public void writeColumns(List<ColumnBuffer> buffers) {
    long offset = getSize();
    PageWriter writer = startRowGroup(buffers.getFirst().getRowCount());
    ColumnShredder shredder = new ColumnShredder(columns, profile);
    List<EncodedChunk> chunks = new ArrayList<>(buffers.size());
    buffers.forEach(
        values ->
            chunks.add(
                EncodedChunk.encodeColumn(values, shredder.shredColumn(values), profile, writer)));
    writer.releaseBuffers();
    addRowGroup(chunks, offset);
  }

  /**
   * Gives the file small pages and a page index, so that a reader can fetch only the rows with one
   * value of one of {@code keyColumns}. All rows must then be written by {@link #writeRows}.
   */
  public void indexPages(List<Column> keyColumns) {
    checkState(rowCount == 0, "rowCount=%s rows were written without a page index", rowCount);
    pageIndex = new PageIndexWriter(keyColumns.stream().map(columns::indexOf).toList());
  }

  /**
   * Gives a large file an index of one of {@code keyColumns}, if that helps lookups. All rows must
   * then be written by {@link #writeRows}.
   */
  public void indexKeys(List<Column> keyColumns) {
    checkState(rowCount == 0, "rowCount=%s rows were written without a key index", rowCount);
    keyIndexWriter =
        keyColumns.isEmpty()
            ? null
            : new KeyIndexWriter(keyColumns.stream().map(columns::indexOf).toList());
  }

  /** Returns the index that {@link #finish} has written. */
  public Optional<StoredKeyIndex> findKeyIndex() {
    return keyIndex;
  }

  /**
   * Writes the rows of {@code buffers} whose indexes are {@code rows}. A row group ends at {@code
   * maxGroupRowCount} rows, or at {@link RowGroupLimits#TARGET_BYTES}.
   */
  public void writeRows(List<ColumnBuffer> buffers, int[] rows, int maxGroupRowCount) {
    long startBytes = getSize();
    RowSizes sizes = new RowSizes(buffers);
    // A scan decodes a NULL to a full slot.
    int maxRowCount = Math.min(maxGroupRowCount, RowGroupLimits.getMaxRowCount(columns.size()));
    for (int end = 0; end < rows.length; ) {
      int start = end;
      int maxEnd = start + Math.min(rows.length - start, maxRowCount);
      int groupEnd = sizes.findEnd(rows, start, maxEnd, RowGroupLimits.TARGET_BYTES);
      if (pageIndex != null) {
        pageIndex.describeKeys(buffers, rows, start, groupEnd);
      }
      if (keyIndexWriter != null) {
        keyIndexWriter.addRowGroup(buffers, rows, start, groupEnd);
      }
      writeRowGroup(
          groupEnd - start,
          (target, index) -> target.addRows(buffers.get(index), rows, start, groupEnd));
      end = groupEnd;
      if (start == 0) {
        // Doubling would allocate up to four times the size of the file.
        long restBytes = (getSize() - startBytes) * (rows.length - end) / end;
        output.reserveExactly((int) Math.min(restBytes + restBytes / 8, MAX_RESERVED_BYTES));
      }
    }
  }

  /** Allocates the output for about {@code addedRowCount} more rows at once. */
  private void reserveRows(int addedRowCount) {
    long expectedBytes =
        columns.size() * (TYPICAL_CHUNK_METADATA_BYTES + TYPICAL_VALUE_BYTES * addedRowCount);
    output.reserve((int) Math.min(expectedBytes, MAX_RESERVED_BYTES));
  }

  private PageWriter startRowGroup(int groupRowCount) {
    if (rowCount == 0) {
      reserveRows(groupRowCount);
    }
    PageWriter writer = new PageWriter(output);
    if (pageIndex != null) {
      writer.indexPages();
    }
    return writer;
  }

  /** Writes a row group, given the chunk of each column. */
  void writeChunks(List<EncodedChunk.Buffered> chunks) {
    long offset = getSize();
    chunks.forEach(chunk -> output.write(chunk.pages().getArray(), 0, chunk.pages().getSize()));
    addRowGroup(Lists.transform(chunks, EncodedChunk.Buffered::chunk), offset);
  }

  /** Records the metadata of chunks whose pages were written from {@code offset} on. */
  private void addRowGroup(List<EncodedChunk> chunks, long offset) {
    if (pageIndex == null) {
      footer.addRowGroup(chunks, offset, List.of());
    } else {
      pageIndex.addRowGroup(chunks, offset);
    }
    for (int index = 0; index < chunks.size(); index++) {
      EncodedChunk chunk = chunks.get(index);
      decodedBytes += chunk.decodedBytes();
      nullCount += chunk.nullCount();
      if (index == bounds.size()) {
        bounds.add(chunk.bounds());
      } else {
        bounds.set(index, bounds.get(index).union(chunk.bounds()));
      }
    }
    rowCount += chunks.getFirst().rowCount();
  }

  /** Moves the bytes so far to {@code target}, so that they take no memory. */
  public void drainTo(OutputStream target) throws IOException {
    target.write(output.getArray(), 0, output.getSize());
    drainedBytes = getSize();
    output.clear();
  }

  /** Writes the footer and returns the file, without the bytes that were drained. */
  public byte[] finish() {
    if (keyIndexWriter != null) {
      keyIndex = keyIndexWriter.writePages(output, getSize());
    }
    if (pageIndex != null) {
      int indexOffset = output.getSize();
      pageIndex.writeIndexes(output, drainedBytes, footer);
      pageIndexBytes = output.getSize() - indexOffset;
    }
    int footerOffset = output.getSize();
    footer.writeFooter(rowCount, output);
    output.writeInt(output.getSize() - footerOffset);
    output.write(MAGIC);
    byte[] content = output.toByteArray();
    drainedBytes = getSize();
    output.releaseMemory();
    return content;
  }

  /** Returns whether the file should end here, however small it is. */
  public boolean isFooterFull() {
    return footer.getChunkCount() >= MAX_CHUNK_COUNT;
  }

  public long getSize() {
    return drainedBytes + output.getSize();
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getDecodedBytes() {
    return decodedBytes;
  }

  /** Returns the length of the page index, once the file is finished. */
  public int getPageIndexBytes() {
    return pageIndexBytes;
  }

  public long getNullCount() {
    return nullCount;
  }

  public Bounds getBounds() {
    ImmutableSortedMap.Builder<Integer, ColumnBounds> boundsById =
        ImmutableSortedMap.naturalOrder();
    for (int index = 0; index < bounds.size(); index++) {
      boundsById.put(columns.get(index).id(), bounds.get(index));
    }
    return new Bounds(boundsById.buildOrThrow());
  }
}
