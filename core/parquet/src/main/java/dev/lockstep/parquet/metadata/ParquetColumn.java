package dev.lockstep.parquet.metadata;

import static java.util.Objects.requireNonNull;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.codec.Utf8;
import dev.lockstep.parquet.metadata.Annotation.Decimal;
import dev.lockstep.parquet.metadata.Annotation.Int;
import dev.lockstep.parquet.metadata.Annotation.Simple;
import dev.lockstep.parquet.metadata.Annotation.Time;
import dev.lockstep.parquet.metadata.Annotation.Timestamp;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** A column of a Parquet file from any writer. */
@SuppressWarnings("NullAway") // Thrift marks every getter nullable, even for a required field.
public final class ParquetColumn {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;

  /**
   * Spark counts an INT96's microseconds from Julian day 0 in 64 bits, which overflow after this.
   */
  public static final long MAX_PLAIN_INT96_MICROS =
      Long.MAX_VALUE - TimeUnit.DAYS.toMicros(JULIAN_DAY_OF_EPOCH);

  private static final Instant MIN_INSTANT = Instant.EPOCH.plus(Long.MIN_VALUE, ChronoUnit.MICROS);
  private static final Instant MIN_OVERFLOWED_INT96 =
      MIN_INSTANT.minus(Duration.ofDays(JULIAN_DAY_OF_EPOCH));
  private static final Duration TIMESTAMP_RANGE =
      Duration.between(MIN_INSTANT, Instant.EPOCH).multipliedBy(2);

  private final int index;
  private final SchemaElement element;
  private final Annotation annotation;
  private final @Nullable LegacyCalendar legacyCalendar;
  private final int maxDefinitionLevel;
  private final int maxRepetitionLevel;
  private final @Nullable LeafSource leafSource;

  /**
   * Creates a flat column whose values {@code leafSource} derives from the nested {@code field}.
   */
  ParquetColumn(String name, SchemaElement field, LeafSource leafSource, boolean isRequired) {
    ParquetColumn stored = leafSource.stored();
    this.index = stored.index;
    this.element =
        (leafSource.needsAssembly()
                ? new SchemaElement()
                    .setType(leafSource.listLevels().isEmpty() ? Type.BOOLEAN : Type.BYTE_ARRAY)
                : stored.element.deepCopy())
            .setName(name)
            .setField_id(field.getField_id());
    element.setField_idIsSet(field.isSetField_id());
    this.annotation = requireNonNull(Annotation.find(element));
    this.legacyCalendar = leafSource.needsAssembly() ? null : stored.legacyCalendar;
    this.maxDefinitionLevel = isRequired ? 0 : 1;
    this.maxRepetitionLevel = 0;
    this.leafSource = leafSource;
  }

  ParquetColumn(
      int index,
      SchemaElement element,
      Map<String, String> fileProperties,
      int maxDefinitionLevel,
      int maxRepetitionLevel) {
    Annotation found = Annotation.find(element);
    if (found == null) {
      throw new InvalidInputException(
          "column '%s' has the unsupported Parquet type %s; it is stored as %s; convert it to text"
              .formatted(element.getName(), describeLogicalType(element), element.getType()));
    }
    this.index = index;
    this.maxDefinitionLevel = maxDefinitionLevel;
    this.maxRepetitionLevel = maxRepetitionLevel;
    this.element = element;
    this.annotation = found;
    this.leafSource = null;
    this.legacyCalendar = LegacyCalendar.find(fileProperties, found);
  }

  private static String describeLogicalType(SchemaElement element) {
    return element.isSetLogicalType()
        ? Objects.toString(element.getLogicalType().getSetField(), "of a newer format version")
        : element.getConverted_type().toString();
  }

  /** Returns whether other readers may interpret these bytes, such as BSON or a geometry. */
  public boolean isAnnotatedBinary() {
    return annotation == Simple.BINARY
        && (element.isSetLogicalType() || element.isSetConverted_type());
  }

  public String getName() {
    return element.getName();
  }

  /**
   * Returns whether a SQL cast to {@code target} succeeds for every value, and loses nothing except
   * fractions of a microsecond.
   */
  public boolean canCastTo(ColumnType target) {
    if (leafSource != null && !leafSource.listLevels().isEmpty()) {
      return target.getListDepth() == leafSource.listLevels().size()
          && hasElementsOf(target.unwrapLists());
    }
    TypeKind kind = target.kind();
    return switch (annotation) {
      case Int(int bitWidth, boolean signed) ->
          (signed ? bitWidth : bitWidth + 1) <= getBitWidth(kind);
      case Decimal(int precision, int scale) ->
          kind == TypeKind.DECIMAL
              && scale <= target.scale()
              && precision - scale <= target.precision() - target.scale();
      case Timestamp _ -> isTimestamp(kind);
      case Simple.INT96 -> isTimestamp(kind);
      case Simple.BOOLEAN -> kind == TypeKind.BOOLEAN;
      case Simple.FLOAT -> kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE;
      case Simple.DOUBLE -> kind == TypeKind.DOUBLE;
      case Simple.STRING -> kind == TypeKind.VARCHAR;
      case Simple.JSON -> kind == TypeKind.JSON || kind == TypeKind.VARCHAR;
      case Simple.BINARY -> kind == TypeKind.BLOB;
      case Simple.UUID -> kind == TypeKind.UUID;
      case Simple.DATE -> kind == TypeKind.DATE;
      case Simple.NULL -> true;
      case Simple.FLOAT16 -> false;
      case Time _ -> false;
    };
  }

  /**
   * Returns whether this column has the nesting of {@code column}, and any lists in it have
   * elements that need no conversion.
   */
  public boolean canBeReadAs(Column column) {
    if (!hasNestingOf(column) || !column.type().isNested()) {
      return hasNestingOf(column);
    }
    ParquetColumn stored = leafSource.stored();
    return canCastTo(column.type())
        && (column.role() == Column.Role.STRUCT_PRESENCE
            || !(stored.hasNanosecondUnit() || stored.annotation == Simple.INT96));
  }

  /** The elements of lists are not converted, and neither is their range or syntax checked. */
  private boolean hasElementsOf(ColumnType target) {
    ParquetColumn stored = leafSource.stored();
    return leafSource.role() == Column.Role.STRUCT_PRESENCE
        ? target.kind() == TypeKind.BOOLEAN
        : stored.canCastTo(target) && stored.getScale() == target.scale();
  }

  /** Returns null unless this is a leaf column of a nested field. */
  public @Nullable LeafSource getLeafSource() {
    return leafSource;
  }

  /** Returns whether the values are derived from levels, so that no statistics describe them. */
  public boolean needsAssembly() {
    return leafSource != null && leafSource.needsAssembly();
  }

  /** Returns whether this column and {@code column} are the same part of equally nested types. */
  public boolean hasNestingOf(Column column) {
    return leafSource == null
        ? !column.isNested()
        : column.isNested()
            && leafSource.role() == column.role()
            && leafSource.listLevels().size() == column.type().getListDepth()
            && leafSource.parentListDepth() == column.getParentListDepth();
  }

  /** Returns whether this column has the type that Lockstep writes for {@code column}. */
  public boolean hasTypeOf(Column column) {
    SchemaElement expected = ParquetTypes.createSchemaElement(column);
    return annotation.equals(Annotation.find(expected))
        && (annotation instanceof Decimal || element.getType() == expected.getType());
  }

  /** Returns the scale of a decimal, and zero for any other type. */
  public int getScale() {
    return annotation instanceof Decimal decimal ? decimal.scale() : 0;
  }

  public boolean hasNanosecondUnit() {
    return annotation instanceof Timestamp timestamp && timestamp.unit() == ChronoUnit.NANOS;
  }

  public boolean hasLegacyCalendar() {
    return legacyCalendar != null;
  }

  private static boolean isTimestamp(TypeKind kind) {
    return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ;
  }

  private static int getBitWidth(TypeKind kind) {
    return switch (kind) {
      case SMALLINT -> Short.SIZE;
      case INTEGER -> Integer.SIZE;
      case BIGINT -> Long.SIZE;
      default -> 0;
    };
  }

  public int getIndex() {
    return index;
  }

  public SchemaElement getElement() {
    return element;
  }

  public ColumnMetaData getChunk(RowGroup rowGroup) {
    return rowGroup.getColumns().get(index).getMeta_data();
  }

  public Annotation getAnnotation() {
    return annotation;
  }

  public boolean isRequired() {
    return maxDefinitionLevel == 0;
  }

  public int getMaxDefinitionLevel() {
    return maxDefinitionLevel;
  }

  public int getMaxRepetitionLevel() {
    return maxRepetitionLevel;
  }

  /**
   * Converts a stored value (a Boolean, Integer, Long, Float, Double or byte array) to the Java
   * class of the closest column type.
   */
  public Object decodeValue(Object stored) {
    Object value = decodeProleptic(stored);
    return legacyCalendar == null ? value : legacyCalendar.rebaseValue(value);
  }

  /** Like {@link #decodeValue}, but assumes the proleptic Gregorian calendar. */
  public Object decodeProleptic(Object stored) {
    return switch (annotation) {
      case Int(_, boolean signed) -> signed ? stored : decodeUnsigned(stored);
      case Decimal(_, int scale) ->
          stored instanceof byte[] bytes
              ? new BigDecimal(new BigInteger(bytes), scale)
              : BigDecimal.valueOf(((Number) stored).longValue(), scale);
      case Timestamp(ChronoUnit unit, boolean utc) -> {
        Instant instant = Instant.EPOCH.plus((Long) stored, unit);
        yield utc ? instant : LocalDateTime.ofInstant(instant, ZoneOffset.UTC);
      }
      case Time(ChronoUnit unit) ->
          LocalTime.ofNanoOfDay(Duration.of(((Number) stored).longValue(), unit).toNanos());
      case Simple simple -> decodeSimple(simple, stored);
    };
  }

  private static Object decodeSimple(Simple annotation, Object stored) {
    return switch (annotation) {
      case BOOLEAN, FLOAT, DOUBLE, BINARY, NULL -> stored;
      case FLOAT16 ->
          Float.float16ToFloat(
              ByteBuffer.wrap((byte[]) stored).order(ByteOrder.LITTLE_ENDIAN).getShort());
      case STRING, JSON -> Utf8.decode((byte[]) stored);
      case DATE -> LocalDate.ofEpochDay((Integer) stored);
      case UUID -> {
        ByteBuffer bytes = ByteBuffer.wrap((byte[]) stored);
        yield new UUID(bytes.getLong(), bytes.getLong());
      }
      case INT96 -> decodeInt96((byte[]) stored);
    };
  }

  private static Instant decodeInt96(byte[] stored) {
    ByteBuffer bytes = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
    Instant instant =
        Instant.EPOCH
            .plusNanos(bytes.getLong())
            .plus(bytes.getInt() - JULIAN_DAY_OF_EPOCH, ChronoUnit.DAYS);
    // Overflowed values precede every 64-bit timestamp, so they have no other meaning.
    return instant.isBefore(MIN_INSTANT) && !instant.isBefore(MIN_OVERFLOWED_INT96)
        ? instant.plus(TIMESTAMP_RANGE)
        : instant;
  }

  private static Object decodeUnsigned(Object stored) {
    if (stored instanceof Integer value) {
      return Integer.toUnsignedLong(value);
    }
    return new BigDecimal(Long.toUnsignedString((Long) stored));
  }

  @Override
  public String toString() {
    return "'%s' (%s)".formatted(getName(), annotation);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ParquetColumn that
        && index == that.index
        && maxDefinitionLevel == that.maxDefinitionLevel
        && maxRepetitionLevel == that.maxRepetitionLevel
        && element.equals(that.element)
        && Objects.equals(leafSource, that.leafSource)
        && Objects.equals(legacyCalendar, that.legacyCalendar);
  }

  @Override
  public int hashCode() {
    return 31 * element.getName().hashCode() + element.getType().getValue();
  }
}
