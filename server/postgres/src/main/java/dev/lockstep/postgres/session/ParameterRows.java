package dev.lockstep.postgres.session;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.TextDecoder;
import dev.lockstep.transaction.sql.DmlStatement;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the parameters of an INSERT's executions to rows, where that needs no SQL. */
final class ParameterRows {
  /** Excludes the infinities, and values whose range the loader and SQL could judge differently. */
  private static final Range<Instant> ORDINARY_TIMES =
      Range.closedOpen(
          Instant.parse("0001-01-01T00:00:00Z"), Instant.parse("+10000-01-02T00:00:00Z"));

  private ParameterRows() {}

  /**
   * Returns rows with a value for each column of {@code schema}, or empty unless all values are
   * parameters that their columns accept unchanged.
   *
   * @param insert the translation of {@code template}
   */
  static Optional<List<@Nullable Object[]>> convertRows(
      InsertTemplate template,
      DmlStatement.Insert insert,
      TableSchema schema,
      List<List<Parameter>> rows,
      ZoneId zone) {
    if (schema.hasNestedColumns()) {
      return Optional.empty();
    }
    List<Column> columns = schema.columns();
    List<Integer> columnIndexes =
        findIndexes(
            schema,
            insert.columns().isEmpty() ? Lists.transform(columns, Column::name) : insert.columns());
    List<Integer> parameterNumbers = template.listParameterNumbers();
    if (!(insert.source() instanceof DmlStatement.ValuesSource)
        || columnIndexes.size() != parameterNumbers.size()
        || parameterNumbers.contains(0)
        // The first use of a repeated parameter can give it its type.
        || Set.copyOf(parameterNumbers).size() < parameterNumbers.size()) {
      return Optional.empty();
    }
    List<PostgresType> columnTypes =
        columns.stream()
            .map(column -> PostgresType.fromEngineName(column.type().toString()))
            .toList();
    List<String> castTypes = template.listCastTypes();
    for (int index = 0; index < castTypes.size(); index++) {
      String columnType = columnTypes.get(columnIndexes.get(index)).scalar().getCatalogName();
      if (!castTypes.get(index).isEmpty() && !castTypes.get(index).equals(columnType)) {
        return Optional.empty();
      }
    }
    List<@Nullable Object[]> convertedRows = new ArrayList<>();
    for (List<Parameter> row : rows) {
      @Nullable Object[] values = new Object[columns.size()];
      for (int index = 0; index < columnIndexes.size(); index++) {
        int parameterIndex = parameterNumbers.get(index) - 1;
        int columnIndex = columnIndexes.get(index);
        Object value = row.get(parameterIndex).value();
        if (value != null) {
          PostgresType source = template.statement().getWireType(parameterIndex);
          values[columnIndex] =
              convertValue(value, source, columnTypes.get(columnIndex), zone).orElse(null);
          if (values[columnIndex] == null) {
            return Optional.empty();
          }
        }
      }
      if (!hasStorableValues(values, schema)
          || IntStream.range(0, values.length)
              .anyMatch(index -> values[index] == null && !columns.get(index).nullable())) {
        return Optional.empty();
      }
      convertedRows.add(values);
    }
    return Optional.of(convertedRows);
  }

  /** Returns the indexes of columns, or none if a name is unknown or repeated. */
  static List<Integer> findIndexes(TableSchema schema, List<String> names) {
    List<Integer> indexes =
        names.stream()
            .flatMap(name -> schema.findColumn(name).stream())
            .map(schema.columns()::indexOf)
            .distinct()
            .toList();
    return indexes.size() == names.size() ? indexes : List.of();
  }

  /** Returns whether an upsert keeps each non-null value. A skipped row gets no other check. */
  static boolean hasStorableValues(@Nullable Object[] row, TableSchema schema) {
    for (int index = 0; index < row.length; index++) {
      Column column = schema.columns().get(index);
      Object value = row[index];
      if (value != null && !isStoredUnchanged(value, column)) {
        return false;
      }
    }
    return true;
  }

  /** Returns empty if the conversion needs one of the dialect's assignment casts. */
  private static Optional<Object> convertValue(
      Object value, PostgresType source, PostgresType target, ZoneId zone) {
    if (source.isArray()) {
      return Optional.empty();
    }
    if (source.scalar() == target.scalar()) {
      return Optional.of(value);
    }
    return source.scalar().getCategory() == 'S' || (isInteger(source) && isInteger(target))
        ? Optional.of(TextDecoder.decode(target, value.toString(), zone))
        : Optional.empty();
  }

  private static boolean isInteger(PostgresType type) {
    return switch (type.scalar()) {
      case INT2, INT4, INT8 -> true;
      default -> false;
    };
  }

  private static boolean isStoredUnchanged(Object value, Column column) {
    TypeKind kind = column.type().kind();
    return switch (value) {
      // The decoders leave an infinite date or timestamp as text.
      case String text ->
          kind == TypeKind.JSON
              || (kind == TypeKind.VARCHAR
                  && (column.maxLength() == 0 || text.length() <= column.maxLength()));
      case BigDecimal number ->
          number.scale() <= column.type().scale()
              && (number.signum() == 0
                  || number.precision() - number.scale()
                      <= column.type().precision() - column.type().scale());
      case LocalDate date -> ORDINARY_TIMES.contains(date.atStartOfDay().toInstant(ZoneOffset.UTC));
      case LocalDateTime time -> ORDINARY_TIMES.contains(time.toInstant(ZoneOffset.UTC));
      case Instant time -> ORDINARY_TIMES.contains(time);
      default -> kind.getJavaClass().isInstance(value);
    };
  }
}
