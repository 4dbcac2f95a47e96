package dev.lockstep.parquet.read;

import dev.lockstep.common.LoadMemory;
import dev.lockstep.format.filter.ColumnBounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.metadata.Annotation;
import dev.lockstep.parquet.metadata.LegacyCalendar;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.write.ChunkStatistics;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;

/**
 * Decides whether a column from another writer can be read as it is, so that a plain cast gives the
 * values that a conversion gives. See journal/imports.md.
 */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
public final class ColumnInspector {
  private static final int BUFFER_ROW_COUNT = 16_384;
  private static final int BUFFER_BYTES = 1 << 20;
  private static final Set<CompressionCodec> COMMON_CODECS =
      Set.of(
          CompressionCodec.UNCOMPRESSED,
          CompressionCodec.SNAPPY,
          CompressionCodec.ZSTD,
          CompressionCodec.GZIP,
          CompressionCodec.LZ4_RAW);

  private final ByteSource file;
  private final ParquetFooter footer;
  private final ParquetColumn fileColumn;
  private final Column column;
  private final UnaryOperator<Object> converter;

  /** {@code converter} maps a value of the closest column type to the type of {@code column}. */
  public ColumnInspector(
      ByteSource file,
      ParquetFooter footer,
      ParquetColumn fileColumn,
      Column column,
      UnaryOperator<Object> converter) {
    this.file = file;
    this.footer = footer;
    this.fileColumn = fileColumn;
    this.column = column;
    this.converter = converter;
  }

  /**
   * Decodes all values and returns their bounds, or empty if the column needs a conversion.
   *
   * @throws InvalidInputException if a page or a value is invalid
   */
  public Optional<ColumnBounds> inspectValues() {
    if (!fileColumn.canCastTo(column.type())
        || fileColumn.hasNanosecondUnit()
        || fileColumn.isAnnotatedBinary()
        || footer.omitsDictionaryHeaderSizes()) {
      return Optional.empty();
    }
    ColumnBounds total = null;
    for (RowGroup rowGroup : footer.getRowGroups()) {
      ColumnMetaData chunk = fileColumn.getChunk(rowGroup);
      if (!COMMON_CODECS.contains(chunk.getCodec())
          || !chunk.getEncodings().stream().allMatch(this::isCommonEncoding)) {
        return Optional.empty();
      }
      ColumnBounds actual = computeBounds(rowGroup);
      if (!hasValidStatistics(rowGroup, actual)
          || mayBeRebased(actual)
          || mayHaveOverflowed(actual)) {
        return Optional.empty();
      }
      total = total == null ? actual : total.union(actual);
    }
    return Optional.ofNullable(total);
  }

  /**
   * Decodes all values and returns whether {@code bounds} allow each of them.
   *
   * @throws InvalidInputException if a page or a value is invalid
   */
  public boolean areValuesWithin(ColumnBounds bounds) {
    AtomicBoolean areWithin = new AtomicBoolean(true);
    visitValues(
        buffer -> {
          if ((buffer.getNullCount() > 0 && !bounds.hasNulls())
              || !IntStream.range(0, buffer.getValueCount())
                  .mapToObj(buffer::getValue)
                  .allMatch(bounds::containsValue)) {
            areWithin.set(false);
          }
        });
    return areWithin.get();
  }

  private boolean isCommonEncoding(Encoding encoding) {
    Type type = fileColumn.getElement().getType();
    return switch (encoding) {
      case PLAIN, PLAIN_DICTIONARY, RLE_DICTIONARY, RLE, BIT_PACKED, DELTA_BINARY_PACKED -> true;
      case BYTE_STREAM_SPLIT -> type == Type.FLOAT || type == Type.DOUBLE;
      case DELTA_BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY ->
          type == Type.BYTE_ARRAY && column.type().kind() != TypeKind.DECIMAL;
      default -> false;
    };
  }

  /** Scans skip row groups by their statistics, which must therefore cover {@code actual}. */
  public boolean hasValidStatistics(RowGroup rowGroup, ColumnBounds actual) {
    ColumnBounds declared = footer.computeBounds(rowGroup, fileColumn, column.type());
    return declared.union(actual).equals(declared)
        && !hidesNan(fileColumn.getChunk(rowGroup), actual);
  }

  private ColumnBounds computeBounds(RowGroup rowGroup) {
    List<ColumnBounds> parts = new ArrayList<>();
    visitValues(
        rowGroup,
        buffer -> parts.add(new ChunkStatistics(buffer, buffer.getNullCount()).computeBounds()));
    return parts.stream().reduce(ColumnBounds::union).orElseThrow();
  }

  /**
   * Passes all values to {@code visitor}, in order and in small buffers.
   *
   * @throws InvalidInputException if a page or a value is invalid
   */
  public void visitValues(Consumer<ColumnBuffer> visitor) {
    footer.getRowGroups().forEach(rowGroup -> visitValues(rowGroup, visitor));
  }

  private void visitValues(RowGroup rowGroup, Consumer<ColumnBuffer> visitor) {
    ColumnCopier copier = new ColumnCopier(file, List.of(rowGroup), fileColumn, column, converter);
    for (long remainingRowCount = rowGroup.getNum_rows(); remainingRowCount > 0; ) {
      LoadMemory.getCurrent().checkActive();
      ColumnBuffer buffer =
          new ColumnBuffer(
              column, (int) Math.min(BUFFER_ROW_COUNT, remainingRowCount), BUFFER_BYTES);
      copier.fillBuffer(buffer);
      remainingRowCount -= buffer.getRowCount();
      if (buffer.getNullCount() > 0 && !column.nullable()) {
        throw InvalidInputException.forNullValue(column);
      }
      visitor.accept(buffer);
    }
  }

  /** Returns the heap that the decoding of this column needs. */
  public long measureHeapBytes() {
    return PageMemory.measureColumn(file, footer, fileColumn) + 2L * BUFFER_BYTES;
  }

  private boolean mayHaveOverflowed(ColumnBounds bounds) {
    return fileColumn.getAnnotation() == Annotation.Simple.INT96
        && !bounds.onlyNulls()
        && bounds.max().compareTo(Value.ofLong(ParquetColumn.MAX_PLAIN_INT96_MICROS)) > 0;
  }

  private boolean mayBeRebased(ColumnBounds bounds) {
    // A rebase near the cutover moves a value by less than a day.
    long limit =
        column.type().kind() == TypeKind.DATE
            ? LegacyCalendar.CUTOVER_DATE.toEpochDay()
            : Timestamps.toMicros(LegacyCalendar.CUTOVER_DATE.plusDays(1).atStartOfDay());
    return fileColumn.hasLegacyCalendar()
        && !bounds.onlyNulls()
        && bounds.min().compareTo(Value.ofLong(limit)) < 0;
  }

  /** Iceberg readers trust a maximum that leaves out NaN, which in SQL is the greatest value. */
  private boolean hidesNan(ColumnMetaData chunk, ColumnBounds bounds) {
    return (chunk.getType() == Type.FLOAT || chunk.getType() == Type.DOUBLE)
        && Value.ofDouble(Double.NaN).equals(bounds.max())
        && chunk.isSetStatistics()
        && (chunk.getStatistics().isSetMax_value() || chunk.getStatistics().isSetMax());
  }
}
