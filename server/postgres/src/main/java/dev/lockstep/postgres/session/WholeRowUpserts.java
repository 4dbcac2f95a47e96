package dev.lockstep.postgres.session;

import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.TextDecoder;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RowInput;
import dev.lockstep.transaction.sql.DmlStatement;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts executions of an INSERT that replaces whole rows to an upsert, which reads no table. */
final class WholeRowUpserts {
  private WholeRowUpserts() {}

  /**
   * Returns empty unless the upsert has exactly the effect of the executions, each with 1 row.
   *
   * @param insert the translation of {@code template}
   */
  static Optional<Operation> convertRows(
      InsertTemplate template,
      DmlStatement.Insert insert,
      TableSchema schema,
      List<List<Parameter>> rows,
      ZoneId zone) {
    List<Column> columns =
        insert.columns().isEmpty() ? schema.columns() : resolveColumns(schema, insert.columns());
    List<Integer> parameterNumbers = template.listParameterNumbers();
    if (!replacesWholeRow(template, insert, schema)
        || columns.size() != schema.columns().size()
        || columns.size() != parameterNumbers.size()
        || parameterNumbers.contains(0)) {
      return Optional.empty();
    }
    List<PostgresType> columnTypes =
        columns.stream()
            .map(column -> PostgresType.fromEngineName(column.type().toString()))
            .toList();
    List<@Nullable Object[]> convertedRows = new ArrayList<>();
    for (List<Parameter> row : rows) {
      @Nullable Object[] values = new Object[columns.size()];
      for (int index = 0; index < values.length; index++) {
        int parameterIndex = parameterNumbers.get(index) - 1;
        Object value = row.get(parameterIndex).value();
        Column column = columns.get(index);
        if (value != null) {
          values[index] =
              convertValue(
                      value,
                      template.statement().getWireType(parameterIndex),
                      columnTypes.get(index),
                      zone)
                  .filter(converted -> isStoredUnchanged(converted, column))
                  .orElse(null);
        }
        if (values[index] == null && (value != null || !column.nullable())) {
          return Optional.empty();
        }
      }
      convertedRows.add(values);
    }
    return Optional.of(
        new Operation.Upsert(
            insert.target().table(),
            RowInput.of(MemoryRows.of(Lists.transform(columns, Column::name), convertedRows))));
  }

  private static boolean replacesWholeRow(
      InsertTemplate template, DmlStatement.Insert insert, TableSchema schema) {
    DmlStatement.OnConflict onConflict = insert.onConflict();
    Set<Column> keyColumns = Set.copyOf(schema.getKeyColumns());
    List<Column> copiedColumns = resolveColumns(schema, template.copiedColumns());
    Set<Column> replacedColumns = new HashSet<>(copiedColumns);
    replacedColumns.addAll(keyColumns);
    // Under LATEST BY, the row count of an execution depends on the stored row.
    return schema.hasPrimaryKey()
        && !schema.hasLatestBy()
        && insert.source() instanceof DmlStatement.ValuesSource
        && !Identifiers.normalize(insert.target().getVisibleName()).equals("excluded")
        && onConflict != null
        && keyColumns.equals(Set.copyOf(resolveColumns(schema, onConflict.keyColumns())))
        && !copiedColumns.isEmpty()
        && replacedColumns.size() == schema.columns().size();
  }

  /** Returns no columns if a name is unknown or repeated. */
  private static List<Column> resolveColumns(TableSchema schema, List<String> names) {
    List<Column> columns =
        names.stream().flatMap(name -> schema.findColumn(name).stream()).distinct().toList();
    return columns.size() == names.size() ? columns : List.of();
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
      case BigDecimal number -> number.scale() <= column.type().scale();
      default -> kind.getJavaClass().isInstance(value);
    };
  }
}
