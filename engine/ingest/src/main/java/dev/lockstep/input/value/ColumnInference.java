package dev.lockstep.input.value;

import com.google.common.base.Ascii;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.parquet.read.NestedValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Finds, for each unknown column of an input, a type that holds all its values without rounding.
 */
public final class ColumnInference {
  /** No table can have more, and JSON objects can have any number of distinct keys. */
  private static final int MAX_COLUMN_COUNT = 2_000;

  private static final ColumnType BIGINT = ColumnType.of(TypeKind.BIGINT);
  private static final ColumnType DOUBLE = ColumnType.of(TypeKind.DOUBLE);

  private record NewColumn(
      String name, List<String> normalizedPath, ColumnType type, boolean fitsDouble) {}

  private final Map<String, NewColumn> columnsByNormalizedName = new LinkedHashMap<>();

  /**
   * Adds a value of the column or struct field at {@code path}.
   *
   * @param hasFieldColumns whether a struct at {@code path} loads into existing columns
   */
  public void addValue(List<String> path, Object value, boolean hasFieldColumns) {
    String name = String.join("_", path);
    try {
      if (TextValues.checkWellFormed(name).isBlank()
          || name.chars().anyMatch(Character::isISOControl)) {
        throw new InvalidInputException("its name is blank or has a control character");
      }
      ColumnType type = inferType(value);
      if (hasFieldColumns && type.kind() == TypeKind.JSON) {
        throw createTypeError(
            "a value is nested but no struct, and a JSON column would take all structs from the existing columns of their fields");
      }
      columnsByNormalizedName.merge(
          Identifiers.normalize(name),
          new NewColumn(
              name, path.stream().map(Identifiers::normalize).toList(), type, fitsDouble(value)),
          ColumnInference::mergeColumns);
      if (columnsByNormalizedName.size() > MAX_COLUMN_COUNT) {
        throw new InvalidInputException(
            "the input has more than %d unknown columns".formatted(MAX_COLUMN_COUNT));
      }
    } catch (InvalidInputException e) {
      throw describeFailure(name, e);
    }
  }

  /** Refuses a value for which an earlier input of the commit has chosen the wrong type. */
  public static void checkValue(Column addedColumn, Object value) {
    try {
      ColumnType type = inferType(value);
      boolean fits =
          switch (addedColumn.type().kind()) {
            case DOUBLE -> fitsDouble(value) || value instanceof Float || value instanceof Integer;
            // Their conversion refuses what it would round.
            case BIGINT, DECIMAL -> Number.class.isAssignableFrom(type.kind().getJavaClass());
            default -> type.equals(addedColumn.type());
          };
      if (!fits) {
        throw createMixedTypesError(addedColumn.type(), type);
      }
    } catch (InvalidInputException e) {
      throw describeFailure(addedColumn.name(), e);
    }
  }

  private static InvalidInputException describeFailure(String name, InvalidInputException reason) {
    return reason.withPosition(
        "cannot add column '%s'"
            .formatted(Ascii.truncate(name, ValueConverter.MAX_QUOTED_LENGTH, "...")));
  }

  /** Returns the types by column name, in the order of the columns' first values. */
  public Map<String, ColumnType> getTypes() {
    Map<String, ColumnType> types = new LinkedHashMap<>();
    columnsByNormalizedName.values().forEach(column -> types.put(column.name(), column.type()));
    return types;
  }

  private static NewColumn mergeColumns(NewColumn first, NewColumn second) {
    if (!first.normalizedPath().equals(second.normalizedPath())) {
      throw new InvalidInputException("two different fields match that name");
    }
    boolean fitsDouble = first.fitsDouble() && second.fitsDouble();
    boolean hasOneType = first.type().equals(second.type());
    if (!hasOneType && !fitsDouble) {
      throw createMixedTypesError(first.type(), second.type());
    }
    return new NewColumn(
        first.name(), first.normalizedPath(), hasOneType ? first.type() : DOUBLE, fitsDouble);
  }

  private static boolean fitsDouble(Object value) {
    return switch (value) {
      case Double _ -> true;
      case Long number -> Math.abs(number.doubleValue()) < Numbers.MAX_EXACT_DOUBLE;
      case JsonText json when json.isNumber() -> {
        // Writers print a double with its shortest digits or with more, as printf's %.17g does.
        double nearest = Double.parseDouble(json.text());
        BigDecimal number = Numbers.parseBigDecimal(json.text());
        yield Double.isFinite(nearest)
            && (BigDecimal.valueOf(nearest).compareTo(number) == 0
                || new BigDecimal(nearest, new MathContext(number.precision())).compareTo(number)
                    == 0);
      }
      default -> false;
    };
  }

  private static ColumnType inferType(Object value) {
    if (value instanceof Instant || value instanceof LocalDateTime) {
      if (Temporals.hasMicrosecondFraction(value)) {
        throw createTypeError("a timestamp column would drop a fraction of a microsecond");
      }
      return ColumnType.of(value instanceof Instant ? TypeKind.TIMESTAMPTZ : TypeKind.TIMESTAMP);
    }
    return switch (value) {
      case Boolean _ -> ColumnType.of(TypeKind.BOOLEAN);
      case Integer _, Long _ -> BIGINT;
      case Float _ -> ColumnType.of(TypeKind.FLOAT);
      case Double _ -> DOUBLE;
      case BigInteger _ -> createDecimalType(0);
      case BigDecimal number -> createDecimalType(number.scale());
      case String _, LocalTime _ -> ColumnType.of(TypeKind.VARCHAR);
      case byte[] _ -> ColumnType.of(TypeKind.BLOB);
      case UUID _, ArrowUuid _ -> ColumnType.of(TypeKind.UUID);
      case LocalDate _ -> ColumnType.of(TypeKind.DATE);
      case JsonText json when json.isNumber() -> inferNumberType(json);
      case JsonText _, NestedValue _ -> ColumnType.of(TypeKind.JSON);
      default -> throw new InvalidInputException("no column type holds its values");
    };
  }

  private static ColumnType inferNumberType(JsonText number) {
    if (number.text().chars().skip(1).allMatch(Character::isDigit)) {
      return createDecimalType(0);
    }
    if (!fitsDouble(number)) {
      throw createTypeError("DOUBLE would round a value");
    }
    return DOUBLE;
  }

  private static ColumnType createDecimalType(int scale) {
    return ColumnType.ofDecimal(
        ColumnType.MAX_DECIMAL_PRECISION, Math.clamp(scale, 0, ColumnType.MAX_DECIMAL_PRECISION));
  }

  private static InvalidInputException createMixedTypesError(ColumnType first, ColumnType second) {
    return createTypeError("it has values of the types %s and %s".formatted(first, second));
  }

  private static InvalidInputException createTypeError(String problem) {
    return new InvalidInputException(problem + "; choose its type with ALTER TABLE ADD COLUMN");
  }
}
