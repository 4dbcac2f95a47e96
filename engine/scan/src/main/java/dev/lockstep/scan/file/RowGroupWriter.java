package dev.lockstep.scan.file;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Ints;
import dev.lockstep.format.schema.Column;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.scan.ParquetSplit;
import dev.lockstep.scan.ScanContext;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Copies columns of row groups to local Parquet files without decoding them. Not thread-safe. */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
public final class RowGroupWriter {
  private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

  private final ScanContext context;
  private final List<Integer> columnIds;
  private final RecentCopies recentCopies;
  private @Nullable FileFooter lastFooter;

  public RowGroupWriter(ScanContext context, List<ColumnRef> columns, RecentCopies recentCopies) {
    this.recentCopies = recentCopies;
    this.context = context;
    this.columnIds = columns.stream().map(ColumnRef::id).distinct().sorted().toList();
  }

  /** Returns the size of the chunks to copy; zero if {@code segment} cannot be copied. */
  public long measureSegment(Segment segment) {
    return segment.isRowGroupOfLargeFile()
            && listColumnIndexes(segment).stream().allMatch(segment::isFetchedWhole)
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

  /** Writes {@code segments}, which belong to one file, as one split with {@code deletedRows}. */
  public ParquetSplit writeSplit(List<Segment> segments, BitSet deletedRows, Path path)
      throws IOException {
    Segment.Source source = segments.getFirst().getSource();

    List<Integer> indexes = listColumnIndexes(segments.getFirst());
    List<SchemaElement> schema = new ArrayList<>();
    schema.add(new SchemaElement("schema").setNum_children(indexes.size()));
    for (int index : indexes) {
      int id = source.columnIds()[index];
      schema.add(
          copyElement(source.columns().get(index).getElement())
              .setName(Column.getPhysicalName(id))
              .setField_id(id));
    }
    int rowCount = segments.stream().mapToInt(Segment::getRowCount).sum();
    RecentCopies.Key key =
        new RecentCopies.Key(
            source.file().location(),
            segments.stream().map(Segment::getRowGroupIndex).toList(),
            indexes,
            schema.toString());
    OptionalInt recentChecksum = recentCopies.linkCopy(key, path);
    int checksum = recentChecksum.orElse(0);
    if (recentChecksum.isEmpty()) {
      checksum =
          writeFile(
              segments, indexes, new FileMetaData(1, schema, rowCount, new ArrayList<>()), path);
      recentCopies.addCopy(key, path, checksum);
    }
    Set<Integer> storedIds =
        ImmutableSortedSet.copyOf(Lists.transform(indexes, index -> source.columnIds()[index]));
    return new ParquetSplit(path, storedIds, key.layout(), rowCount, deletedRows, checksum);
  }

  /** JSON becomes a string, or DuckDB would refuse values that earlier releases have stored. */
  private static SchemaElement copyElement(SchemaElement element) {
    boolean isJson =
        element.getConverted_type() == ConvertedType.JSON
            || (element.isSetLogicalType() && element.getLogicalType().isSetJSON());
    SchemaElement copy = element.deepCopy();
    return isJson
        ? copy.setConverted_type(ConvertedType.UTF8)
            .setLogicalType(LogicalType.STRING(new StringType()))
        : copy;
  }

  /** Returns the CRC-32C of the file. */
  private int writeFile(
      List<Segment> segments, List<Integer> indexes, FileMetaData metadata, Path path)
      throws IOException {
    Segment.Source source = segments.getFirst().getSource();
    if (lastFooter == null || !lastFooter.file().location().equals(source.file().location())) {
      lastFooter = FileFooter.read(source.store(), context, source.file());
    }
    List<RowGroup> originals = lastFooter.footer().getRowGroups();
    CRC32C checksum = new CRC32C();
    try (CountingOutputStream output =
        new CountingOutputStream(
            new CheckedOutputStream(new FileOutputStream(path.toFile()), checksum))) {
      output.write(MAGIC);
      for (Segment segment : segments) {
        metadata.addToRow_groups(
            copyRowGroup(segment, originals.get(segment.getRowGroupIndex()), indexes, output));
      }
      writeFooter(metadata, output);
    }
    return (int) checksum.getValue();
  }

  private RowGroup copyRowGroup(
      Segment segment, RowGroup original, List<Integer> indexes, CountingOutputStream output)
      throws IOException {
    Segment.Source source = segment.getSource();
    List<byte[]> chunks =
        source.store().readRanges(context, Lists.transform(indexes, segment::getRange));
    RowGroup copy = new RowGroup(new ArrayList<>(), 0, segment.getRowCount());
    for (int i = 0; i < indexes.size(); i++) {
      int index = indexes.get(i);
      ColumnMetaData chunk =
          relocateChunk(source.columns().get(index).getChunk(original), output.getCount())
              .setPath_in_schema(List.of(Column.getPhysicalName(source.columnIds()[index])));
      copy.addToColumns(new ColumnChunk(0).setMeta_data(chunk));
      copy.setTotal_byte_size(copy.getTotal_byte_size() + chunk.getTotal_uncompressed_size());
      output.write(chunks.get(i));
    }
    return copy;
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

  private static void writeFooter(FileMetaData metadata, OutputStream output) throws IOException {
    ByteArrayOutputStream footer = new ByteArrayOutputStream();
    Util.writeFileMetaData(metadata, footer);
    footer.write(Ints.toByteArray(Integer.reverseBytes(footer.size())));
    footer.write(MAGIC);
    footer.writeTo(output);
  }
}
