package dev.lockstep.parquet.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.data.ParquetTail;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.write.ParquetEncoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/**
 * The validated footer of a Parquet file from any writer. Except for {@link #readNested}, it has
 * the {@link LeafColumns} of nested fields as if they were flat columns.
 */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
public final class ParquetFooter {
  /** The first and the last bytes of a file. */
  public static final String MAGIC = "PAR1";

  private static final int MAX_FOOTER_BYTES = 64 << 20;
  private static final long HEAP_BYTES_PER_FOOTER_BYTE = 8;
  private static final int MAX_DICTIONARY_HEADER_BYTES = 100;
  private static final Pattern EARLY_PARQUET_MR =
      Pattern.compile("parquet-mr( version 1\\.([01]\\.\\d+|2\\.[0-8])\\b.*)?");

  /** Thrift reports an enum value that it does not know as an absent field. */
  private static final Pattern UNKNOWN_ENUM_ERROR =
      Pattern.compile("Required field '(encoding|codec)'");

  private final FileMetaData metadata;
  private final List<ParquetColumn> columns = new ArrayList<>();
  private final Map<String, String> properties = new HashMap<>();

  /** The names of the top-level fields, or none if the file is flat. */
  private final List<String> fieldNames;

  /** The top-level fields, or none if the file is flat or is read as leaf columns. */
  private final List<ParquetField> fields;

  private ParquetFooter(FileMetaData metadata, long bodyLength, boolean keepsFields) {
    this.metadata = metadata;
    if (metadata.isSetKey_value_metadata()) {
      metadata
          .getKey_value_metadata()
          .forEach(entry -> properties.put(entry.getKey(), Strings.nullToEmpty(entry.getValue())));
    }
    List<ParquetField> parsedFields = parseSchema();
    this.fieldNames = parsedFields.stream().map(ParquetField::getName).toList();
    this.fields = keepsFields ? parsedFields : List.of();
    checkFooter(!columns.isEmpty(), "it has no columns");
    long rowCount = 0;
    for (RowGroup rowGroup : metadata.getRow_groups()) {
      checkFooter(rowGroup.getColumnsSize() == columns.size(), "a row group lacks columns");
      checkFooter(rowGroup.getNum_rows() >= 0, "a row count is negative");
      if (rowGroup.getNum_rows() > 0) {
        columns.forEach(column -> checkChunk(column, rowGroup, bodyLength));
      }
      rowCount += rowGroup.getNum_rows();
    }
    checkFooter(rowCount == metadata.getNum_rows(), "its row counts disagree");
    if (omitsDictionaryHeaderSizes()) {
      getRowGroups().forEach(rowGroup -> extendChunks(rowGroup, bodyLength));
    }
    if (!fieldNames.isEmpty() && !keepsFields) {
      List<ParquetColumn> leaves = LeafSource.listLeaves(parsedFields, columns);
      columns.clear();
      columns.addAll(leaves);
    }
  }

  private List<ParquetField> parseSchema() {
    Iterator<SchemaElement> elements = Iterables.skip(metadata.getSchema(), 1).iterator();
    ParquetField.Parser parser = new ParquetField.Parser(elements, properties, columns);
    List<ParquetField> parsedFields = new ArrayList<>();
    boolean isNested = false;
    while (elements.hasNext()) {
      ParquetField field = parser.parseField("", /* depth= */ 1, 0, 0);
      parsedFields.add(field);
      isNested |= field.isRepeated() || !field.children().isEmpty();
    }
    return isNested ? parsedFields : List.of();
  }

  /** parquet-mr before 1.2.9 left the header of a dictionary page out of its chunk's size. */
  public boolean omitsDictionaryHeaderSizes() {
    return EARLY_PARQUET_MR.matcher(Strings.nullToEmpty(metadata.getCreated_by())).matches();
  }

  /** Readers stop at the last value of a chunk, so a size that is too large is harmless. */
  private static void extendChunks(RowGroup rowGroup, long bodyLength) {
    for (ColumnChunk column : rowGroup.getColumns()) {
      ColumnMetaData chunk = column.getMeta_data();
      chunk.setTotal_compressed_size(
          Math.min(
              chunk.getTotal_compressed_size() + MAX_DICTIONARY_HEADER_BYTES,
              bodyLength - getChunkOffset(chunk)));
    }
  }

  private static void checkChunk(ParquetColumn column, RowGroup rowGroup, long bodyLength) {
    ColumnChunk chunk = rowGroup.getColumns().get(column.getIndex());
    checkFooter(chunk.isSetMeta_data() && !chunk.isSetCrypto_metadata(), "a column is encrypted");
    checkFooter(Strings.isNullOrEmpty(chunk.getFile_path()), "a column is stored in another file");
    ColumnMetaData metadata = chunk.getMeta_data();
    checkFooter(
        column.getMaxRepetitionLevel() > 0 || metadata.getNum_values() == rowGroup.getNum_rows(),
        "its row counts disagree");
    long offset = getChunkOffset(metadata);
    long length = metadata.getTotal_compressed_size();
    checkFooter(
        offset >= 0 && length >= 0 && length <= bodyLength - offset,
        "a column lies outside the file");
  }

  /** Some writers store zero for a missing dictionary page. */
  public static long getChunkOffset(ColumnMetaData chunk) {
    return chunk.getDictionary_page_offset() > 0
        ? Math.min(chunk.getDictionary_page_offset(), chunk.getData_page_offset())
        : chunk.getData_page_offset();
  }

  /**
   * Reads the footer of a local file.
   *
   * @throws InvalidInputException if the file is not Parquet, or has a column that no table can
   *     hold
   */
  public static ParquetFooter read(FileChannel file) throws IOException {
    return readFooter(file, /* keepsFields= */ false);
  }

  /** Reads the footer of a file that is in memory. */
  public static ParquetFooter read(byte[] content) {
    int tailOffset = content.length - getTailLength(content, content.length);
    return parse(
        ByteBuffer.wrap(content).position(tailOffset), content.length, /* keepsFields= */ false);
  }

  /** Keeps nested fields whole, which only a {@link ParquetDecoder} of all columns can read. */
  public static ParquetFooter readNested(FileChannel file) throws IOException {
    return readFooter(file, /* keepsFields= */ true);
  }

  private static ParquetFooter readFooter(FileChannel file, boolean keepsFields)
      throws IOException {
    long fileSize = file.size();
    byte[] suffix = readSuffix(file, (int) Math.min(fileSize, ParquetTail.FOOTER_SUFFIX_BYTES));
    int tailLength = getTailLength(suffix, fileSize);
    LoadMemory.getCurrent()
        .reserveBytes(LoadMemory.Purpose.FOOTER, HEAP_BYTES_PER_FOOTER_BYTE * tailLength);
    return parse(ByteBuffer.wrap(readSuffix(file, tailLength)), fileSize, keepsFields);
  }

  private static byte[] readSuffix(FileChannel file, int length) throws IOException {
    return Channels.newInputStream(file.position(file.size() - length)).readNBytes(length);
  }

  /** Returns the length of the footer and what follows it, given the last bytes of the file. */
  public static int getTailLength(byte[] suffix, long fileSize) {
    int offset = suffix.length - ParquetTail.FOOTER_SUFFIX_BYTES;
    byte[] magic = MAGIC.getBytes(US_ASCII);
    checkFooter(
        offset >= 0
            && Arrays.equals(suffix, offset + Integer.BYTES, suffix.length, magic, 0, magic.length),
        "it does not end with 'PAR1', so it is truncated, encrypted or of another format");
    int footerLength = ByteBuffer.wrap(suffix).order(ByteOrder.LITTLE_ENDIAN).getInt(offset);
    checkFooter(
        footerLength > 0
            && footerLength
                <= Math.min(MAX_FOOTER_BYTES, fileSize - ParquetTail.FOOTER_SUFFIX_BYTES),
        "its footer length exceeds the file or the limit of " + MAX_FOOTER_BYTES + " bytes");
    return footerLength + ParquetTail.FOOTER_SUFFIX_BYTES;
  }

  /** Parses {@code tail}, the last {@link #getTailLength} bytes of a file. */
  public static ParquetFooter parse(byte[] tail, long fileSize) {
    return parse(ByteBuffer.wrap(tail), fileSize, /* keepsFields= */ false);
  }

  private static ParquetFooter parse(ByteBuffer tail, long fileSize, boolean keepsFields) {
    long bodyLength = fileSize - tail.remaining();
    FileMetaData metadata;
    try {
      metadata = OwnMetadata.tryReadFooter(tail);
      if (metadata == null) {
        metadata = new FileMetaData();
        ThriftStructs.readStruct(tail, metadata);
      }
    } catch (IOException e) {
      Matcher unknownEnum = UNKNOWN_ENUM_ERROR.matcher(String.valueOf(e.getCause()));
      if (unknownEnum.find()) {
        throw new InvalidInputException(
            "a column has an unknown Parquet %s; write the file with the default one"
                .formatted(unknownEnum.group(1)),
            e);
      }
      throw new InvalidInputException("not a valid Parquet file: its footer is malformed", e);
    }
    return new ParquetFooter(metadata, bodyLength, keepsFields);
  }

  static void checkFooter(boolean condition, String problem) {
    if (!condition) {
      throw new InvalidInputException("not a valid Parquet file: " + problem);
    }
  }

  /** Returns a value of the file's key-value metadata. */
  public Optional<String> findProperty(String key) {
    return Optional.ofNullable(properties.get(key));
  }

  /** Returns whether the footer names {@link ParquetEncoder} as the file's writer. */
  public boolean isFromOwnEncoder() {
    return ParquetEncoder.CREATED_BY.equals(metadata.getCreated_by());
  }

  public long getRowCount() {
    return metadata.getNum_rows();
  }

  /** Returns the size of all pages before compression, as the writer reports it. */
  public long getUncompressedBytes() {
    return getRowGroups().stream().mapToLong(RowGroup::getTotal_byte_size).sum();
  }

  public List<ParquetColumn> getColumns() {
    return Collections.unmodifiableList(columns);
  }

  public int getSchemaElementCount() {
    return metadata.getSchemaSize();
  }

  public boolean hasNestedColumns() {
    return !fieldNames.isEmpty();
  }

  public List<ParquetField> getFields() {
    return fields;
  }

  /** Returns the names of the top-level columns. */
  public List<String> getColumnNames() {
    return fieldNames.isEmpty()
        ? columns.stream().map(ParquetColumn::getName).toList()
        : fieldNames;
  }

  /** Returns the bounds of each table column, given the file column that holds it. */
  public Bounds computeBounds(Map<Column, ParquetColumn> fileColumns) {
    Map<Integer, ColumnBounds> bounds = new HashMap<>();
    fileColumns.forEach(
        (column, fileColumn) -> bounds.put(column.id(), computeBounds(fileColumn, column.type())));
    return new Bounds(bounds);
  }

  /** Returns bounds that hold for {@code column} after a cast to {@code type}, which it allows. */
  public ColumnBounds computeBounds(ParquetColumn column, ColumnType type) {
    return getRowGroups().stream()
        .map(rowGroup -> computeBounds(rowGroup, column, type))
        .reduce(ColumnBounds::union)
        .orElseGet(() -> ColumnBounds.of(null, null, false));
  }

  /** Like {@link #computeBounds(ParquetColumn, ColumnType)}, for one row group. */
  public ColumnBounds computeBounds(RowGroup rowGroup, ParquetColumn column, ColumnType type) {
    if (column.needsAssembly() || type.isNested()) {
      return ColumnBounds.of(null, null, !column.isRequired());
    }
    boolean hasTypeOrder =
        column.getIndex() < metadata.getColumn_ordersSize()
            && metadata.getColumn_orders().get(column.getIndex()).isSetTYPE_ORDER();
    return new StatisticsReader(column, type, hasTypeOrder).readBounds(column.getChunk(rowGroup));
  }

  /** Returns the row groups that have rows. */
  public List<RowGroup> getRowGroups() {
    return metadata.getRow_groups().stream()
        .filter(rowGroup -> rowGroup.getNum_rows() > 0)
        .toList();
  }
}
