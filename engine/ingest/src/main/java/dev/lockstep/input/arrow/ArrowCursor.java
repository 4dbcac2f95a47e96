package dev.lockstep.input.arrow;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.lockstep.input.reader.NamedRow;
import dev.lockstep.input.value.ArrowUuid;
import dev.lockstep.input.value.ExtensionNumber;
import dev.lockstep.input.value.UnsupportedValue;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.codec.Utf8;
import dev.lockstep.parquet.read.NestedBudget;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseIntVector;
import org.apache.arrow.vector.BaseLargeVariableWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DateMilliVector;
import org.apache.arrow.vector.ExtensionTypeVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float2Vector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.TimeSecVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.UInt8Vector;
import org.apache.arrow.vector.ValueVector;
import org.apache.arrow.vector.VariableWidthFieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.dictionary.Dictionary;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.jspecify.annotations.Nullable;

/** Iterates over one Arrow record batch, and decodes its values to plain Java values. */
public final class ArrowCursor {
  static final int MAX_VALUE_BYTES = 64 << 20;

  /** Decodes a value of one vector. Choosing it once spares each value a switch on the type. */
  @FunctionalInterface
  interface Decoder {
    @Nullable Object decodeValue(int index);
  }

  private final List<String> names;
  private final List<FieldVector> vectors;
  private final List<Decoder> decoders;

  /** Null for a scalar column. */
  private final NestedVectors.@Nullable Decoder[] nestedDecoders;

  private final DictionaryProvider dictionaries;
  private final @Nullable ByteValues[] byteValues;
  private final int rowCount;
  private int rowNumber;

  public ArrowCursor(VectorSchemaRoot batch, DictionaryProvider dictionaries) {
    this.vectors = batch.getFieldVectors();
    this.dictionaries = dictionaries;
    this.byteValues = new ByteValues[vectors.size()];
    this.names = vectors.stream().map(FieldVector::getName).map(Strings::nullToEmpty).toList();
    this.decoders = vectors.stream().map(vector -> createDecoder(vector, dictionaries)).toList();
    this.nestedDecoders = new NestedVectors.Decoder[vectors.size()];
    for (int index = 0; index < nestedDecoders.length; index++) {
      nestedDecoders[index] = NestedVectors.findDecoder(vectors.get(index), dictionaries);
    }
    this.rowCount = batch.getRowCount();
    // Rows without columns take no space, so their number is not limited by the input's size.
    if (vectors.isEmpty() && rowCount != 0) {
      throw new InvalidInputException(
          "an Arrow record batch has %d rows but no columns; include at least one column"
              .formatted(rowCount));
    }
  }

  private ArrowCursor(ArrowCursor source, int rowNumber) {
    this.names = source.names;
    this.vectors = source.vectors;
    this.dictionaries = source.dictionaries;
    this.byteValues = new ByteValues[vectors.size()];
    this.decoders = source.decoders;
    this.nestedDecoders = source.nestedDecoders;
    this.rowCount = source.rowCount;
    this.rowNumber = rowNumber;
  }

  /** Returns an independent cursor whose next row has the index {@code rowIndex}. */
  ArrowCursor copyAt(int rowIndex) {
    return new ArrowCursor(this, rowIndex);
  }

  void skipRows(int count) {
    rowNumber += count;
  }

  List<String> getNames() {
    return names;
  }

  public boolean hasNestedColumns() {
    return Arrays.stream(nestedDecoders).anyMatch(decoder -> decoder != null);
  }

  public int getRowCount() {
    return rowCount;
  }

  FieldVector getVector(int columnIndex) {
    return vectors.get(columnIndex);
  }

  /** Returns the result of {@link ByteValues#find}, which only one thread may use. */
  @Nullable ByteValues findByteValues(int columnIndex) {
    if (byteValues[columnIndex] == null) {
      byteValues[columnIndex] = ByteValues.find(vectors.get(columnIndex), dictionaries);
    }
    return byteValues[columnIndex];
  }

  /** Returns the size of the buffers, if no value is longer than its share of them. */
  OptionalLong measurePlainBuffers() {
    long byteCount = 0;
    for (FieldVector vector : vectors) {
      if (vector.getField().getDictionary() != null
          || !(vector instanceof BaseFixedWidthVector
              || vector instanceof BaseVariableWidthVector
              || vector instanceof BaseLargeVariableWidthVector)) {
        return OptionalLong.empty();
      }
      byteCount += vector.getBufferSize();
    }
    return OptionalLong.of(byteCount);
  }

  /** Returns the number of rows that have been read. */
  public int getRowNumber() {
    return rowNumber;
  }

  public @Nullable NamedRow readRow() {
    if (rowNumber >= rowCount) {
      return null;
    }
    int index = rowNumber++;
    NestedBudget budget = new NestedBudget();
    @Nullable Object[] values = new Object[vectors.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = decodeNamedValue(i, index, budget);
    }
    return new NamedRow(names, values);
  }

  @Nullable Object decodeValue(int columnIndex, int rowIndex) {
    return decoders.get(columnIndex).decodeValue(rowIndex);
  }

  /** Like {@link #decodeValue}, but also decodes a nested value, and an error names the column. */
  @Nullable Object decodeNamedValue(int columnIndex, int rowIndex) {
    return decodeNamedValue(columnIndex, rowIndex, new NestedBudget());
  }

  private @Nullable Object decodeNamedValue(int columnIndex, int rowIndex, NestedBudget budget) {
    NestedVectors.Decoder nested = nestedDecoders[columnIndex];
    try {
      return nested == null
          ? decodeValue(columnIndex, rowIndex)
          : nested.decodeValue(rowIndex, budget);
    } catch (InvalidInputException e) {
      throw e.withPosition("column '%s'".formatted(names.get(columnIndex)));
    }
  }

  /** Returns false for dictionary indexes and for the storage of an extension type. */
  static boolean storesValues(ValueVector vector) {
    return vector.getField().getDictionary() == null && findExtensionName(vector) == null;
  }

  static @Nullable String findExtensionName(ValueVector vector) {
    return vector.getField().getMetadata().get(ArrowType.ExtensionType.EXTENSION_METADATA_KEY_NAME);
  }

  static Decoder createDecoder(ValueVector vector, DictionaryProvider dictionaries) {
    Decoder storage = createStorageDecoder(vector, dictionaries);
    String extensionName = findExtensionName(vector);
    if (extensionName == null) {
      return storage;
    }
    return index ->
        switch (storage.decodeValue(index)) {
          case null -> null;
          case byte[] bytes
              when extensionName.equals("arrow.uuid") && bytes.length == 2 * Long.BYTES ->
              new ArrowUuid(ByteString.copyFrom(bytes));
          case Number number when ExtensionNumber.appliesTo(extensionName) ->
              new ExtensionNumber(extensionName, number);
          case Object value -> value;
        };
  }

  private static Decoder createStorageDecoder(ValueVector vector, DictionaryProvider dictionaries) {
    DictionaryEncoding encoding = vector.getField().getDictionary();
    if (encoding == null || !(vector instanceof BaseIntVector indexes)) {
      return createPlainDecoder(vector);
    }
    Dictionary dictionary = dictionaries.lookup(encoding.getId());
    int entryCount = dictionary == null ? 0 : dictionary.getVector().getValueCount();
    Decoder entries = dictionary == null ? _ -> null : createPlainDecoder(dictionary.getVector());
    return skipNulls(
        vector,
        index -> {
          long entry = indexes.getValueAsLong(index);
          checkEntryIndex(entry, entryCount);
          return entries.decodeValue((int) entry);
        });
  }

  static void checkEntryIndex(long entryIndex, int entryCount) {
    if (entryIndex < 0 || entryIndex >= entryCount) {
      throw new InvalidInputException("the dictionary has no entry " + entryIndex);
    }
  }

  private static Decoder skipNulls(ValueVector vector, Decoder values) {
    return vector.getNullCount() == 0
        ? values
        : index -> vector.isNull(index) ? null : values.decodeValue(index);
  }

  private static Decoder createPlainDecoder(ValueVector vector) {
    Decoder values =
        switch (vector) {
          case ExtensionTypeVector<?> extension ->
              createPlainDecoder(extension.getUnderlyingVector());
          case UInt8Vector unsigned -> unsigned::getObjectNoOverflow;
          case BaseIntVector integers -> integers::getValueAsLong;
          case Float2Vector halves -> halves::getValueAsFloat;
          case DateDayVector dates -> index -> LocalDate.ofEpochDay(dates.get(index));
          case TimeSecVector times -> index -> LocalTime.ofSecondOfDay(times.get(index));
          case TimeMilliVector times -> index -> times.getObject(index).toLocalTime();
          case TimeMicroVector times ->
              index -> LocalTime.ofNanoOfDay(TimeUnit.MICROSECONDS.toNanos(times.get(index)));
          case TimeNanoVector times -> index -> LocalTime.ofNanoOfDay(times.get(index));
          case DateMilliVector dates -> dates::getObject;
          case TimeStampVector timestamps -> createTimestampDecoder(timestamps);
          default ->
              switch (vector.getField().getType().getTypeID()) {
                case Utf8, LargeUtf8, Utf8View -> index -> Utf8.decode(readBytes(vector, index));
                case Binary, LargeBinary, BinaryView -> index -> readBytes(vector, index);
                case Bool, FloatingPoint, Decimal, FixedSizeBinary -> vector::getObject;
                default ->
                    index ->
                        new UnsupportedValue(
                            vector.getField().getType().toString(),
                            String.valueOf(vector.getObject(index)));
              };
        };
    return skipNulls(vector, values);
  }

  /** Checks the length first, because Arrow allocates whatever a damaged offset implies. */
  static byte[] readBytes(ValueVector vector, int index) {
    VariableWidthFieldVector values = (VariableWidthFieldVector) vector;
    checkValueLength(values.getValueLength(index));
    return values.get(index);
  }

  static void checkValueLength(int length) {
    if (length > MAX_VALUE_BYTES) {
      throw new InvalidInputException(
          "the value exceeds the limit of " + MAX_VALUE_BYTES + " bytes");
    }
  }

  static ChronoUnit getUnit(ArrowType.Timestamp type) {
    return switch (type.getUnit()) {
      case SECOND -> ChronoUnit.SECONDS;
      case MILLISECOND -> ChronoUnit.MILLIS;
      case MICROSECOND -> ChronoUnit.MICROS;
      case NANOSECOND -> ChronoUnit.NANOS;
    };
  }

  private static Decoder createTimestampDecoder(TimeStampVector vector) {
    ArrowType.Timestamp type = (ArrowType.Timestamp) vector.getField().getType();
    ChronoUnit unit = getUnit(type);
    return index -> {
      Instant instant = Instant.EPOCH.plus(vector.get(index), unit);
      return type.getTimezone() == null
          ? LocalDateTime.ofInstant(instant, ZoneOffset.UTC)
          : instant;
    };
  }
}
