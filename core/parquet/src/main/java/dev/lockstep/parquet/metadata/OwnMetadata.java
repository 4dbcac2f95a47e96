package dev.lockstep.parquet.metadata;

import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_BINARY;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_INT;
import static dev.lockstep.parquet.metadata.CompactWriter.TYPE_STRUCT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.jspecify.annotations.Nullable;

/**
 * Parses footers and page headers that have exactly the fields that {@link ParquetEncoder} writes.
 * Replicas and compaction read hundreds for each commit. Thrift's reader parses, or refuses, all
 * others.
 */
@SuppressWarnings("NullAway")
public // Thrift's setters take the null of an unknown enum value.
final class OwnMetadata {
  private static final ColumnOrder TYPE_ORDER = ColumnOrder.TYPE_ORDER(new TypeDefinedOrder());
  private static final int MAX_CACHED_SCHEMA_BYTES = 2 << 10;

  private record CachedSchema(ByteBuffer encoded, List<SchemaElement> elements) {}

  /** Indexed by the hash of the encoding. A race only loses an entry. */
  private static final CachedSchema[] SCHEMAS = new CachedSchema[512];

  private OwnMetadata() {}

  /** Returns the header and moves {@code input} past it, or returns null. */
  public static @Nullable PageHeader tryReadPageHeader(ByteBuffer input) {
    CompactReader reader = new CompactReader(input);
    PageHeader header =
        new PageHeader(
            PageType.findByValue(reader.readInt(1)), reader.readInt(2), reader.readInt(3));
    if (header.getType() == PageType.DICTIONARY_PAGE) {
      reader.startStruct(7);
      header.setDictionary_page_header(
          new DictionaryPageHeader(reader.readInt(1), readEncoding(reader, 2)));
    } else {
      reader.requireCondition(header.getType() == PageType.DATA_PAGE);
      reader.startStruct(5);
      header.setData_page_header(
          new DataPageHeader(
              reader.readInt(1),
              readEncoding(reader, 2),
              readEncoding(reader, 3),
              readEncoding(reader, 4)));
    }
    reader.endStruct();
    reader.endStruct();
    if (!reader.isValid()) {
      return null;
    }
    input.position(reader.getPosition());
    return header;
  }

  private static Encoding readEncoding(CompactReader reader, int fieldId) {
    Encoding encoding = Encoding.findByValue(reader.readInt(fieldId));
    reader.requireCondition(encoding != null);
    return encoding;
  }

  /** Returns a footer whose schema is shared, and so must not be modified, or null. */
  static @Nullable FileMetaData tryReadFooter(ByteBuffer input) throws IOException {
    CompactReader reader = new CompactReader(input);
    FileMetaData footer = new FileMetaData().setVersion(reader.readInt(1));
    int elementCount = reader.startList(2, TYPE_STRUCT);
    int schemaStart = reader.getPosition();
    for (int index = 0; index < elementCount && reader.isValid(); index++) {
      reader.skipStruct();
    }
    ByteBuffer schema = input.slice(schemaStart, reader.getPosition() - schemaStart);
    footer.setNum_rows(reader.readLong(3)).setRow_groups(new ArrayList<>(1));
    for (int count = reader.startList(4, TYPE_STRUCT); count > 0 && reader.isValid(); count--) {
      footer.addToRow_groups(readRowGroup(reader));
    }
    footer.setCreated_by(new String(reader.readBinary(6), UTF_8));
    int orderCount = reader.startList(7, TYPE_STRUCT);
    for (int index = 0; index < orderCount && reader.isValid(); index++) {
      reader.startStruct();
      reader.startStruct(1);
      reader.endStruct();
      reader.endStruct();
    }
    reader.endStruct();
    return reader.isValid()
        ? footer
            .setSchema(parseSchema(schema))
            .setColumn_orders(Collections.nCopies(orderCount, TYPE_ORDER))
        : null;
  }

  private static List<SchemaElement> parseSchema(ByteBuffer encoded) throws IOException {
    CRC32C hash = new CRC32C();
    hash.update(encoded.duplicate());
    int slot = (int) (hash.getValue() % SCHEMAS.length);
    CachedSchema cached = SCHEMAS[slot];
    if (cached != null && cached.encoded.equals(encoded)) {
      return cached.elements;
    }
    List<SchemaElement> elements = new ArrayList<>();
    for (ByteBuffer rest = encoded.duplicate(); rest.hasRemaining(); ) {
      elements.add(new SchemaElement());
      ThriftStructs.readStruct(rest, elements.getLast());
    }
    if (encoded.remaining() <= MAX_CACHED_SCHEMA_BYTES) {
      ByteBuffer copy = ByteBuffer.allocate(encoded.remaining()).put(encoded).flip();
      SCHEMAS[slot] = new CachedSchema(copy, List.copyOf(elements));
    }
    return elements;
  }

  private static RowGroup readRowGroup(CompactReader reader) {
    reader.startStruct();
    List<ColumnChunk> chunks = new ArrayList<>();
    for (int count = reader.startList(1, TYPE_STRUCT); count > 0 && reader.isValid(); count--) {
      reader.startStruct();
      ColumnChunk chunk =
          new ColumnChunk(reader.readLong(2)).setMeta_data(readChunkMetadata(reader));
      if (reader.hasField(4)) {
        chunk.setOffset_index_offset(reader.readLong(4)).setOffset_index_length(reader.readInt(5));
      }
      if (reader.hasField(6)) {
        chunk.setColumn_index_offset(reader.readLong(6)).setColumn_index_length(reader.readInt(7));
      }
      chunks.add(chunk);
      reader.endStruct();
    }
    RowGroup rowGroup =
        new RowGroup(chunks, reader.readLong(2), reader.readLong(3))
            .setFile_offset(reader.readLong(5))
            .setTotal_compressed_size(reader.readLong(6));
    reader.endStruct();
    return rowGroup;
  }

  private static ColumnMetaData readChunkMetadata(CompactReader reader) {
    reader.startStruct(3);
    ColumnMetaData chunk =
        new ColumnMetaData()
            .setType(Type.findByValue(reader.readInt(1)))
            .setEncodings(new ArrayList<>(3))
            .setPath_in_schema(new ArrayList<>(1));
    for (int count = reader.startList(2, TYPE_INT); count > 0 && reader.isValid(); count--) {
      chunk.addToEncodings(Encoding.findByValue(reader.readIntElement()));
    }
    reader.requireCondition(reader.startList(3, TYPE_BINARY) == 1);
    chunk.addToPath_in_schema(new String(reader.readBinaryElement(), UTF_8));
    chunk
        .setCodec(CompressionCodec.findByValue(reader.readInt(4)))
        .setNum_values(reader.readLong(5))
        .setTotal_uncompressed_size(reader.readLong(6))
        .setTotal_compressed_size(reader.readLong(7))
        .setData_page_offset(reader.readLong(9));
    if (reader.hasField(11)) {
      chunk.setDictionary_page_offset(reader.readLong(11));
    }
    if (reader.hasField(12)) {
      reader.startStruct(12);
      chunk.setStatistics(new Statistics().setNull_count(reader.readLong(3)));
      if (reader.hasField(5)) {
        chunk.getStatistics().setMax_value(reader.readBinary(5)).setMin_value(reader.readBinary(6));
      }
      reader.endStruct();
    }
    reader.endStruct();
    reader.requireCondition(
        chunk.isSetType() && chunk.isSetCodec() && !chunk.getEncodings().contains(null));
    return chunk;
  }
}
