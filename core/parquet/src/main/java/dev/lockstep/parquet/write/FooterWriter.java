package dev.lockstep.parquet.write;

import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_BINARY;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_INT;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_STRUCT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.MapMaker;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.parquet.codec.ByteSink;
import dev.lockstep.parquet.metadata.CompactWriter;
import dev.lockstep.parquet.metadata.NestedSchema;
import dev.lockstep.parquet.metadata.ParquetTypes;
import dev.lockstep.parquet.metadata.ThriftStructs;
import dev.lockstep.parquet.write.PageIndexWriter.ChunkIndexes;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/** Encodes the {@code FileMetaData} of one file. Field ids are those of parquet.thrift. */
final class FooterWriter {
  private static final int TYPICAL_CHUNK_BYTES = 40;
  private static final byte[] CREATED_BY = ParquetEncoder.CREATED_BY.getBytes(UTF_8);

  /** The encoded {@code SchemaElement}s, by the identity of a table's list of columns. */
  private static final Map<List<Column>, byte[]> SCHEMAS = new MapMaker().weakKeys().makeMap();

  private final List<Column> columns;
  private final ByteSink rowGroups;
  private int rowGroupCount;

  /** Null for a flat file. */
  private final @Nullable NestedSchema groups;

  FooterWriter(List<Column> columns, boolean hasGroups) {
    this.groups = hasGroups ? new NestedSchema(columns) : null;
    this.columns = columns;
    this.rowGroups = new ByteSink((columns.size() + 1) * TYPICAL_CHUNK_BYTES);
  }

  int getChunkCount() {
    return rowGroupCount * columns.size();
  }

  boolean hasGroups() {
    return groups != null;
  }

  private int getChunksPerRowGroup() {
    return groups == null ? columns.size() : groups.getChunkCount();
  }

  /**
   * Adds a row group whose {@code chunks} follow each other from {@code offset} on.
   *
   * @param indexes one for each chunk, or none
   */
  void addRowGroup(List<EncodedChunk> chunks, long offset, List<ChunkIndexes> indexes) {
    CompactWriter writer = new CompactWriter(rowGroups).startStruct();
    writer.startList(1, TYPE_STRUCT, getChunksPerRowGroup());
    long chunkOffset = offset;
    long uncompressedBytes = 0;
    for (int index = 0; index < chunks.size(); index++) {
      EncodedChunk chunk = chunks.get(index);
      if (!chunk.hasPages()) {
        continue;
      }
      writer.startStruct().writeLong(2, 0).startStruct(3);
      writeChunkMetadata(chunk, chunkOffset, writer);
      writer.endStruct();
      if (!indexes.isEmpty()) {
        writeIndexLocations(indexes.get(index), writer);
      }
      writer.endStruct();
      chunkOffset += chunk.pages().compressedBytes();
      uncompressedBytes += chunk.pages().uncompressedBytes();
    }
    writer
        .writeLong(2, uncompressedBytes)
        .writeLong(3, chunks.getFirst().rowCount())
        .writeLong(5, offset)
        .writeLong(6, chunkOffset - offset)
        .endStruct();
    rowGroupCount++;
  }

  private static void writeIndexLocations(ChunkIndexes indexes, CompactWriter writer) {
    writer.writeLong(4, indexes.offsetIndex().offset()).writeInt(5, indexes.offsetIndex().length());
    PageIndexWriter.Location columnIndex = indexes.columnIndex();
    if (columnIndex != null) {
      writer.writeLong(6, columnIndex.offset()).writeInt(7, columnIndex.length());
    }
  }

  private void writeChunkMetadata(EncodedChunk chunk, long offset, CompactWriter writer) {
    PageWriter.Pages pages = chunk.pages();
    boolean hasDictionary = pages.dictionaryBytes() > 0;
    ColumnType type = chunk.column().type();
    writer.writeInt(
        1, ParquetTypes.getPhysicalType(groups == null ? type : type.unwrapLists()).getValue());
    writer.startList(2, TYPE_INT, hasDictionary ? 3 : 2);
    writer.writeElement((hasDictionary ? Encoding.PLAIN : chunk.encoding()).getValue());
    writer.writeElement(Encoding.RLE.getValue());
    if (hasDictionary) {
      writer.writeElement(chunk.encoding().getValue());
    }
    List<String> path =
        groups == null ? List.of(chunk.column().getPhysicalName()) : groups.getPath(chunk.column());
    writer.startList(3, TYPE_BINARY, path.size());
    for (String name : path) {
      writer.writeElement(name.getBytes(UTF_8));
    }
    writer
        .writeInt(4, pages.codec().getValue())
        .writeLong(5, chunk.levelCount())
        .writeLong(6, pages.uncompressedBytes())
        .writeLong(7, pages.compressedBytes())
        .writeLong(9, offset + pages.dictionaryBytes());
    if (hasDictionary) {
      writer.writeLong(11, offset);
    }
    Statistics statistics = chunk.statistics();
    if (statistics != null) {
      writer.startStruct(12).writeLong(3, statistics.getNull_count());
      if (statistics.isSetMax_value()) {
        writer.writeBinary(5, statistics.getMax_value()).writeBinary(6, statistics.getMin_value());
      }
      writer.endStruct();
    }
  }

  void writeFooter(long rowCount, ByteSink output) {
    CompactWriter writer = new CompactWriter(output).startStruct();
    writer
        .writeInt(1, 1)
        .startList(
            2, TYPE_STRUCT, groups == null ? 1 + columns.size() : groups.getElements().size());
    if (groups == null) {
      output.write(SCHEMAS.computeIfAbsent(columns, FooterWriter::encodeSchema));
    } else {
      groups.getElements().forEach(new ThriftStructs(output)::writeStruct);
    }
    writer.writeLong(3, rowCount).startList(4, TYPE_STRUCT, rowGroupCount);
    output.write(rowGroups.getArray(), 0, rowGroups.getSize());
    writer.writeBinary(6, CREATED_BY).startList(7, TYPE_STRUCT, getChunksPerRowGroup());
    for (int index = 0; index < getChunksPerRowGroup(); index++) {
      // The order that the column's type defines.
      writer.startStruct().startStruct(1).endStruct().endStruct();
    }
    writer.endStruct();
  }

  private static byte[] encodeSchema(List<Column> columns) {
    ByteSink output = new ByteSink(0);
    ThriftStructs structs = new ThriftStructs(output);
    structs.writeStruct(new SchemaElement("table").setNum_children(columns.size()));
    columns.forEach(column -> structs.writeStruct(ParquetTypes.createSchemaElement(column)));
    return output.toByteArray();
  }
}
