package dev.lockstep.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.jspecify.annotations.Nullable;

/**
 * Builds one Parquet file in memory. Not thread-safe.
 *
 * <p>Most files hold a few hundred rows, so the fixed cost per file dominates. This class therefore
 * writes pages and the footer directly, with no page index, Bloom filter or schema copy. See
 * journal/parquet-encoding.md.
 */
public final class ParquetEncoder {
  /** DuckDB's own row group size, which is its unit of parallelism. */
  public static final int MAX_ROW_GROUP_ROW_COUNT = 122_880;

  /** Encoding holds a long value in a column buffer, a page and the output, which all double. */
  public static final int VALUE_COPY_COUNT = 6;

  static final byte[] MAGIC = {'P', 'A', 'R', '1'};

  /** parquet-java ignores string statistics unless it can parse the writer's name and version. */
  static final String CREATED_BY = "lockstep version 1.0.0";

  private static final ColumnOrder TYPE_ORDER = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());

  /** A smaller row group is encoded sooner than its columns are handed to other threads. */
  private static final int MIN_PARALLEL_ROW_COUNT = 16_384;

  private static final long TYPICAL_CHUNK_METADATA_BYTES = 100;
  private static final long TYPICAL_VALUE_BYTES = 4;
  private static final long MAX_RESERVED_BYTES = 16 << 20;

  /** The metadata of a chunk stays on the heap until the file is finished. */
  private static final int MAX_CHUNK_COUNT = 32_768;

  private final List<Column> columns;
  private final EncodingProfile profile;
  private final ByteSink output;
  private final List<RowGroup> rowGroups = new ArrayList<>();
  private final Map<Integer, ColumnBounds> bounds = new HashMap<>();
  private long rowCount;
  private long decodedBytes;
  private long drainedBytes;

  public ParquetEncoder(List<Column> columns) {
    this(columns, EncodingProfile.PORTABLE);
  }

  public ParquetEncoder(List<Column> columns, EncodingProfile profile) {
    this.profile = profile;
    this.output = new ByteSink(MAGIC.length);
    this.columns = List.copyOf(columns);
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
    if (rows.size() < MIN_PARALLEL_ROW_COUNT || profile == EncodingProfile.FAST) {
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
                  return EncodedChunk.Buffered.encodeColumn(values);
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
    ColumnBuffer values = new ColumnBuffer(columns.getFirst(), groupRowCount);
    List<EncodedChunk> chunks = new ArrayList<>(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      values = values.reuseMemory(columns.get(index));
      filler.accept(values, index);
      chunks.add(EncodedChunk.encodeColumn(values, profile, writer));
    }
    addRowGroup(chunks, offset);
  }

  /** Writes a row group, given the values of each column. */
  public void writeColumns(List<ColumnBuffer> buffers) {
    long offset = getSize();
    PageWriter writer = startRowGroup(buffers.getFirst().getRowCount());
    List<EncodedChunk> chunks = new ArrayList<>(buffers.size());
    buffers.forEach(values -> chunks.add(EncodedChunk.encodeColumn(values, profile, writer)));
    addRowGroup(chunks, offset);
  }

  /** Allocates the output for about {@code addedRowCount} more rows at once. */
  public void reserveRows(int addedRowCount) {
    long expectedBytes =
        columns.size() * (TYPICAL_CHUNK_METADATA_BYTES + TYPICAL_VALUE_BYTES * addedRowCount);
    output.reserve((int) Math.min(expectedBytes, MAX_RESERVED_BYTES));
  }

  private PageWriter startRowGroup(int groupRowCount) {
    reserveRows(groupRowCount);
    return new PageWriter(output);
  }

  /** Writes a row group, given the chunk of each column. */
  void writeChunks(List<EncodedChunk.Buffered> chunks) {
    long offset = getSize();
    chunks.forEach(chunk -> output.write(chunk.pages().getArray(), 0, chunk.pages().getSize()));
    addRowGroup(Lists.transform(chunks, EncodedChunk.Buffered::chunk), offset);
  }

  /** Records the metadata of chunks whose pages were written from {@code offset} on. */
  private void addRowGroup(List<EncodedChunk> encodedChunks, long offset) {
    long groupRowCount = encodedChunks.getFirst().metadata().getNum_values();
    long chunkOffset = offset;
    List<ColumnChunk> chunks = new ArrayList<>();
    long uncompressedBytes = 0;
    for (EncodedChunk chunk : encodedChunks) {
      chunk.shiftOffsets(chunkOffset);
      chunks.add(new ColumnChunk(0).setMeta_data(chunk.metadata()));
      chunkOffset += chunk.metadata().getTotal_compressed_size();
      uncompressedBytes += chunk.metadata().getTotal_uncompressed_size();
      decodedBytes += chunk.decodedBytes();
      bounds.merge(chunk.columnId(), chunk.bounds(), ColumnBounds::union);
    }
    rowGroups.add(
        new RowGroup(chunks, uncompressedBytes, groupRowCount)
            .setFile_offset(offset)
            .setTotal_compressed_size(getSize() - offset));
    rowCount += groupRowCount;
  }

  /** Moves the bytes so far to {@code target}, so that they take no memory. */
  public void drainTo(OutputStream target) throws IOException {
    target.write(output.getArray(), 0, output.getSize());
    drainedBytes = getSize();
    output.clear();
  }

  /** Writes the footer and returns the file, without the bytes that were drained. */
  public byte[] finish() {
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("table").setNum_children(columns.size()));
    columns.forEach(column -> schema.add(ParquetTypes.createSchemaElement(column)));
    FileMetaData footer =
        new FileMetaData(1, schema, rowCount, rowGroups)
            .setCreated_by(CREATED_BY)
            .setColumn_orders(Collections.nCopies(columns.size(), TYPE_ORDER));
    int footerOffset = output.getSize();
    new ThriftStructs(output).writeStruct(footer);
    output.writeInt(output.getSize() - footerOffset);
    output.write(MAGIC);
    return output.toByteArray();
  }

  /** Returns whether the file should end here, however small it is. */
  public boolean isFooterFull() {
    return rowGroups.size() * columns.size() >= MAX_CHUNK_COUNT;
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

  public Bounds getBounds() {
    return new Bounds(bounds);
  }
}
