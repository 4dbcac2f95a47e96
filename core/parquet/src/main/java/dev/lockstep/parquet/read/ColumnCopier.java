package dev.lockstep.parquet.read;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.ByteSource;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.codec.DeltaDecoder;
import dev.lockstep.parquet.codec.HybridDecoder;
import dev.lockstep.parquet.codec.PageBytes;
import dev.lockstep.parquet.codec.Utf8;
import dev.lockstep.parquet.codec.ValueDecoders;
import dev.lockstep.parquet.metadata.Annotation.Int;
import dev.lockstep.parquet.metadata.Annotation.Simple;
import dev.lockstep.parquet.metadata.Annotation.Timestamp;
import dev.lockstep.parquet.metadata.ChunkLocation;
import dev.lockstep.parquet.metadata.ParquetColumn;
import dev.lockstep.parquet.metadata.ParquetFooter;
import dev.lockstep.parquet.read.PageReader.Page;
import dev.lockstep.parquet.write.ColumnBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Copies one column of a Parquet file into buffers. PLAIN values that need no conversion are not
 * boxed, and a dictionary is converted once. Not thread-safe, but copiers of one file are
 * independent.
 */
public final class ColumnCopier {
  private static final int MAX_RUN_LENGTH = 1_024;

  /** A dictionary is allocated at the size that its page claims. */
  private static final int MAX_DICTIONARY_SIZE = 1 << 20;

  /** Adds the next {@code count} non-null values of a page to {@code target}. */
  @FunctionalInterface
  private interface PageValues {
    void copyValues(ColumnBuffer target, int count);
  }

  private final ByteSource source;
  private final Iterator<RowGroup> rowGroups;
  private final ParquetColumn fileColumn;
  private final Column column;
  private final UnaryOperator<Object> converter;
  private final int minStreamedBytes;
  private final int[] entryIndexes = new int[MAX_RUN_LENGTH];
  private @Nullable PageReader pages;
  private @Nullable ColumnBuffer dictionary;
  private @Nullable HybridDecoder definitionLevels;
  private @Nullable PageValues values;
  private long remainingChunkRowCount;
  private int remainingPageRowCount;
  private int maxEntryLength;

  /** No binary value of the current page is longer. */
  private int maxValueLength;

  /** {@code converter} maps a value of the closest column type to the type of {@code column}. */
  public ColumnCopier(
      FileChannel file,
      List<RowGroup> rowGroups,
      ParquetColumn fileColumn,
      Column column,
      UnaryOperator<Object> converter) {
    this(ByteSource.ofFile(file), rowGroups, fileColumn, column, converter);
  }

  ColumnCopier(
      ByteSource source,
      List<RowGroup> rowGroups,
      ParquetColumn fileColumn,
      Column column,
      UnaryOperator<Object> converter) {
    this(source, rowGroups, fileColumn, column, converter, Integer.MAX_VALUE);
  }

  private ColumnCopier(
      ByteSource source,
      List<RowGroup> rowGroups,
      ParquetColumn fileColumn,
      Column column,
      UnaryOperator<Object> converter,
      int minStreamedBytes) {
    this.minStreamedBytes = minStreamedBytes;
    this.source = source;
    this.rowGroups = rowGroups.iterator();
    this.fileColumn = fileColumn;
    this.column = column;
    this.converter = converter;
  }

  /**
   * Copies a {@code fileColumn} that has the type of {@code column}, and streams the data pages
   * that exceed {@code minStreamedBytes}.
   */
  public static ColumnCopier createUnconverted(
      ByteSource source,
      ParquetFooter footer,
      ParquetColumn fileColumn,
      Column column,
      int minStreamedBytes) {
    return new ColumnCopier(
        source,
        footer.getRowGroups(),
        fileColumn,
        column,
        getIdentityConverter(column),
        minStreamedBytes);
  }

  /** Returns the converter for a file column that has the type of {@code column}. */
  public static UnaryOperator<Object> getIdentityConverter(Column column) {
    return column.type().kind() == TypeKind.SMALLINT
        ? value -> ((Integer) value).shortValue()
        : UnaryOperator.identity();
  }

  /** Adds values until {@code target} is full or the file ends. */
  public void fillBuffer(ColumnBuffer target) {
    try {
      while (target.getWritableRowCount() > 0 && hasRows()) {
        int maxCount = Math.min(MAX_RUN_LENGTH, remainingPageRowCount);
        copyRun(target, Math.min(maxCount, target.getWritableRowCount(maxValueLength)));
      }
    } catch (IOException | RuntimeException e) {
      // The decoders leave bounds checks to ByteBuffer and to the decompressors.
      throw new InvalidInputException("cannot load column %s: %s".formatted(fileColumn, e), e);
    }
  }

  /** Copies between 1 and {@code maxCount} rows, of which all or none are NULL. */
  private void copyRun(ColumnBuffer target, int maxCount) {
    int count = maxCount;
    boolean isNull = false;
    if (definitionLevels != null) {
      isNull = definitionLevels.readInt() == 0;
      count = 1 + definitionLevels.skipRepeats(maxCount - 1);
    }
    if (isNull) {
      target.addNulls(count);
    } else {
      requireNonNull(values, "a page has no values, but not only NULLs").copyValues(target, count);
    }
    remainingPageRowCount -= count;
  }

  private boolean hasRows() throws IOException {
    while (remainingPageRowCount == 0) {
      if (remainingChunkRowCount == 0) {
        if (!rowGroups.hasNext()) {
          return false;
        }
        RowGroup rowGroup = rowGroups.next();
        remainingChunkRowCount = rowGroup.getNum_rows();
        pages =
            new PageReader(
                source, fileColumn, ChunkLocation.of(rowGroup, fileColumn), minStreamedBytes);
        dictionary = null;
      }
      openPage(requireNonNull(pages).readPage());
    }
    return true;
  }

  private void openPage(Page page) {
    if (page.isDictionary()) {
      checkState(page.valueCount() <= MAX_DICTIONARY_SIZE, "the dictionary is too large");
      dictionary = new ColumnBuffer(column, page.valueCount());
      openValues(page).copyValues(dictionary, page.valueCount());
      maxEntryLength = dictionary.getMaxLength();
      return;
    }
    remainingPageRowCount = (int) Math.clamp(page.valueCount(), 0, remainingChunkRowCount);
    remainingChunkRowCount -= remainingPageRowCount;
    maxValueLength = page.hasDictionaryIndexes() ? maxEntryLength : Integer.MAX_VALUE;
    definitionLevels = page.definitionLevels();
    values = page.values().hasRemaining() ? openValues(page) : null;
  }

  private PageValues openValues(Page page) {
    ByteBuffer input = page.values();
    if (page.hasDictionaryIndexes()) {
      HybridDecoder decoder = new HybridDecoder(input, input.get());
      ColumnBuffer entries = Objects.requireNonNullElse(dictionary, new ColumnBuffer(column, 0));
      return (target, count) -> {
        decoder.readInts(entryIndexes, count);
        target.addEntries(entries, entryIndexes, count);
      };
    }
    if (page.encoding() == Encoding.PLAIN && needsNoConversion()) {
      return openPlainValues(input);
    }
    Type type = fileColumn.getElement().getType();
    if (page.encoding() == Encoding.DELTA_BINARY_PACKED
        && (type == Type.INT32 || type == Type.INT64)
        && needsNoConversion()) {
      DeltaDecoder integers = new DeltaDecoder(input, page.valueCount());
      return (target, count) -> {
        for (int i = 0; i < count; i++) {
          target.addLong(type == Type.INT32 ? (int) integers.readLong() : integers.readLong());
        }
      };
    }
    Supplier<Object> stored =
        ValueDecoders.create(page.encoding(), fileColumn.getElement(), input, page.valueCount());
    return (target, count) -> {
      for (int i = 0; i < count; i++) {
        target.addObject(converter.apply(fileColumn.decodeValue(stored.get())));
      }
    };
  }

  private boolean needsNoConversion() {
    TypeKind kind = column.type().kind();
    if (kind == TypeKind.LIST) {
      // The converter checks the elements of any other list.
      return column.role() != Column.Role.MAP_KEY
          && switch (column.type().unwrapLists().kind()) {
            case SMALLINT, DECIMAL, JSON -> false;
            default -> true;
          };
    }
    return fileColumn.canCastTo(column.type())
        && !fileColumn.hasLegacyCalendar()
        && switch (fileColumn.getAnnotation()) {
          // Nothing keeps a stored INT32 within the range that a narrower annotation declares.
          case Int(_, boolean signed) -> signed && kind != TypeKind.SMALLINT;
          case Timestamp(ChronoUnit unit, _) -> unit == ChronoUnit.MICROS;
          case Simple.FLOAT -> kind == TypeKind.FLOAT;
          case Simple.BOOLEAN, Simple.DOUBLE, Simple.DATE, Simple.STRING -> true;
          case Simple.BINARY -> fileColumn.getElement().getType() == Type.BYTE_ARRAY;
          default -> false;
        };
  }

  private PageValues openPlainValues(ByteBuffer input) {
    return switch (requireNonNull(fileColumn.getElement().getType())) {
      case BOOLEAN -> openBits(input.slice());
      case INT32 ->
          (target, count) -> {
            for (int i = 0; i < count; i++) {
              target.addLong(input.getInt());
            }
          };
      case INT64 -> (target, count) -> target.addLongs(input, count);
      case FLOAT ->
          (target, count) -> {
            for (int i = 0; i < count; i++) {
              target.addFloat(input.getFloat());
            }
          };
      case DOUBLE -> (target, count) -> target.addDoubles(input, count);
      case BYTE_ARRAY ->
          (target, count) -> {
            for (int i = 0; i < count; i++) {
              copyByteArray(input, target);
            }
          };
      case INT96, FIXED_LEN_BYTE_ARRAY ->
          throw new IllegalStateException("column %s needs a conversion".formatted(fileColumn));
    };
  }

  private static PageValues openBits(ByteBuffer bits) {
    return new PageValues() {
      private int index;

      @Override
      public void copyValues(ColumnBuffer target, int count) {
        for (int i = 0; i < count; i++) {
          target.addLong(PageBytes.getPackedValue(bits, index++, 1));
        }
      }
    };
  }

  private void copyByteArray(ByteBuffer input, ColumnBuffer target) {
    int length = input.getInt();
    checkState(length >= 0 && length <= input.remaining(), "a value is truncated");
    int offset = input.arrayOffset() + input.position();
    if (column.type().kind() == TypeKind.VARCHAR) {
      Utf8.checkWellFormed(input.array(), offset, length);
    }

    target.addBytes(input.array(), offset, length);
    input.position(input.position() + length);
  }
}
