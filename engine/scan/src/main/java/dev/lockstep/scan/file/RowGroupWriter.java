package dev.lockstep.scan.file;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.lockstep.common.Futures;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.ParquetColumn;
import dev.lockstep.parquet.ParquetFooter;
import dev.lockstep.scan.ParquetSplit;
import dev.lockstep.scan.ScanContext;
import dev.lockstep.scan.column.RowSet;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Copies columns of row groups to local Parquet files without decoding them. Not thread-safe. */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
public final class RowGroupWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  private final ScanContext context;
  private final List<Integer> columnIds;
  private @Nullable FileFooter lastFooter;
  private long writtenBytes;

  public RowGroupWriter(ScanContext context, List<ColumnRef> columns) {
    this.context = context;
    this.columnIds = columns.stream().map(ColumnRef::id).distinct().sorted().toList();
  }

  /** Returns the bytes of the chunks written so far. */
  public long getWrittenBytes() {
    return writtenBytes;
  }

  /** Returns the size of the chunks to copy; zero if {@code segment} cannot be copied. */
  public long measureSegment(Segment segment) {
    return segment.isRowGroupOfLargeFile()
        ? listColumnIndexes(segment).stream()
            .mapToLong(index -> segment.getRange(index).getLength())
            .sum()
        : 0;
  }

  private List<Integer> listColumnIndexes(Segment segment) {
    return columnIds.stream()
        .map(segment.getSource()::findColumnIndex)
        .filter(index -> index >= 0)
        .toList();
  }

  /** Writes a split on another thread. The result is empty if the disk is full or faulty. */
  public CompletableFuture<Optional<ParquetSplit>> startSplit(
      Segment segment, RowSet deletedRows, Path path) {
    Segment.Source source = segment.getSource();
    if (lastFooter == null || !lastFooter.file().location().equals(source.file().location())) {
      lastFooter = FileFooter.read(source.store(), context, source.file());
    }
    RowGroup original = lastFooter.footer().getRowGroups().get(segment.getRowGroupIndex());
    List<Integer> indexes = listColumnIndexes(segment);
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("schema").setNum_children(indexes.size()));
    RowGroup copy = new RowGroup(new ArrayList<>(), 0, segment.getRowCount());
    long position = MAGIC.length;
    for (int index : indexes) {
      ParquetColumn column = source.columns().get(index);
      String name = Column.getPhysicalName(source.columnIds()[index]);
      ColumnMetaData chunk =
          relocateChunk(column.getChunk(original), position).setPath_in_schema(List.of(name));
      schema.add(
          column.getElement().deepCopy().setName(name).setField_id(source.columnIds()[index]));
      copy.addToColumns(new ColumnChunk(0).setMeta_data(chunk));
      copy.setTotal_byte_size(copy.getTotal_byte_size() + chunk.getTotal_uncompressed_size());
      position += chunk.getTotal_compressed_size();
    }
    writtenBytes += position - MAGIC.length;
    Set<Integer> presentIds =
        ImmutableSortedSet.copyOf(Lists.transform(indexes, index -> source.columnIds()[index]));
    ParquetSplit split =
        new ParquetSplit(
            path, presentIds, schema.toString(), segment.getRowCount(), deletedRows.toBitSet());
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            writeFile(
                path,
                source.store().readRanges(context, Lists.transform(indexes, segment::getRange)),
                new FileMetaData(1, schema, segment.getRowCount(), List.of(copy)));
            return Optional.of(split);
          } catch (IOException _) {
            return Optional.empty();
          }
        },
        Futures.VIRTUAL_THREADS);
  }

  /**
   * Omits the statistics: they have pruned already, and an import verifies only those that it uses.
   */
  private static ColumnMetaData relocateChunk(ColumnMetaData chunk, long position) {
    long distance = position - ParquetFooter.getChunkOffset(chunk);
    ColumnMetaData relocated =
        new ColumnMetaData(
            chunk.getType(),
            chunk.getEncodings(),
            chunk.getPath_in_schema(),
            chunk.getCodec(),
            chunk.getNum_values(),
            chunk.getTotal_uncompressed_size(),
            chunk.getTotal_compressed_size(),
            chunk.getData_page_offset() + distance);
    return chunk.getDictionary_page_offset() > 0
        ? relocated.setDictionary_page_offset(chunk.getDictionary_page_offset() + distance)
        : relocated;
  }

  private static void writeFile(Path path, List<byte[]> chunks, FileMetaData metadata)
      throws IOException {
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, footer);
    footer.write(Ints.toByteArray(Integer.reverseBytes(footer.size())));
    footer.write(MAGIC);
    try (OutputStream output = new FileOutputStream(path.toFile())) {
      output.write(MAGIC);
      for (byte[] chunk : chunks) {
        output.write(chunk);
      }
      footer.writeTo(output);
    }
  }
}
