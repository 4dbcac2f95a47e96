package dev.lockstep.transaction.dml;

import static dev.lockstep.transaction.dml.UnsupportedRowException.checkSupported;

import com.google.common.base.Ascii;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.transaction.dml.RowExpressions.Expression;
import dev.lockstep.transaction.sql.DmlStatement;
import dev.lockstep.transaction.sql.DmlStatement.Assignment;
import dev.lockstep.transaction.sql.DmlStatement.Insert;
import dev.lockstep.transaction.sql.DmlStatement.OnConflict;
import dev.lockstep.transaction.sql.DmlStatement.Update;
import dev.lockstep.transaction.sql.SqlFragment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a statement does to the row of one primary key. All methods throw {@link
 * UnsupportedRowException} for other statements.
 *
 * @param editor maps the live row, if any, to its replacement, if any
 */
record RowEdit(
    List<Object> key,
    Function<Optional<List<@Nullable Object>>, Optional<List<@Nullable Object>>> editor) {
  static RowEdit parseUpdate(Update update, TableSchema schema, @Nullable Instant now) {
    SqlFragment where = update.where();
    if (where == null || update.from() != null) {
      throw UnsupportedRowException.create();
    }
    RowExpressions expressions =
        new RowExpressions(
            schema, update.target().getVisibleName(), /* hasProposedRow= */ false, now);
    Map<Column, Object> keyValues = new HashMap<>();
    for (SqlFragment operand : where.splitConjunction()) {
      Map.Entry<Column, Object> equality = expressions.parseEquality(operand);
      checkSupported(keyValues.put(equality.getKey(), equality.getValue()) == null);
    }
    checkSupported(keyValues.keySet().equals(Set.copyOf(schema.getKeyColumns())));
    Map<Integer, Expression> values = parseAssignments(update.assignments(), schema, expressions);
    return new RowEdit(
        listKeyValues(schema, keyValues::get),
        row -> row.map(live -> assignValues(live, values, List.of())));
  }

  /** Returns the rows of {@code INSERT ... VALUES}, with a value for each column of the table. */
  static List<List<@Nullable Object>> parseRows(
      Insert insert, TableSchema schema, @Nullable Instant now) {
    if (!(insert.source() instanceof DmlStatement.ValuesSource(var sqlRows))) {
      throw UnsupportedRowException.create();
    }
    RowExpressions expressions = new RowExpressions(schema, "", /* hasProposedRow= */ false, now);
    List<Integer> indexes = listInsertedIndexes(insert, schema);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (List<SqlFragment> sqlRow : sqlRows) {
      checkSupported(sqlRow.size() == indexes.size());
      List<@Nullable Object> row =
          new ArrayList<>(Collections.<@Nullable Object>nCopies(schema.columns().size(), null));
      for (int position = 0; position < indexes.size(); position++) {
        int index = indexes.get(position);
        row.set(
            index, expressions.parseConstant(sqlRow.get(position), schema.columns().get(index)));
      }
      for (int index = 0; index < row.size(); index++) {
        checkSupported(row.get(index) != null || schema.columns().get(index).nullable());
      }
      rows.add(row);
    }
    return rows;
  }

  static List<RowEdit> parseInsert(Insert insert, TableSchema schema, @Nullable Instant now) {
    List<RowEdit> edits = new ArrayList<>();
    OnConflict onConflict = insert.onConflict();
    Optional<Map<Integer, Expression>> values =
        onConflict == null ? Optional.empty() : parseAction(insert, onConflict, schema, now);
    for (List<@Nullable Object> proposed : parseRows(insert, schema, now)) {
      edits.add(
          new RowEdit(
              listKeyValues(schema, column -> proposed.get(schema.columns().indexOf(column))),
              (Optional<List<@Nullable Object>> row) -> {
                checkSupported(row.isEmpty() || onConflict != null);
                return row.isEmpty()
                    ? Optional.of(proposed)
                    : values.map(assigned -> assignValues(row.get(), assigned, proposed));
              }));
    }
    return edits;
  }

  /** Returns the values by column index, or empty for {@code DO NOTHING}. */
  private static Optional<Map<Integer, Expression>> parseAction(
      Insert insert, OnConflict onConflict, TableSchema schema, @Nullable Instant now) {
    String targetName = insert.target().getVisibleName();
    checkSupported(
        onConflict.where() == null
            && !Ascii.equalsIgnoreCase(targetName, RowExpressions.EXCLUDED)
            && (onConflict.keyColumns().isEmpty()
                || Set.copyOf(resolveColumns(onConflict.keyColumns(), schema))
                    .equals(Set.copyOf(schema.getKeyColumns()))));
    return switch (onConflict.action()) {
      case DmlStatement.DoNothing _ -> Optional.empty();
      case DmlStatement.UpdateRow(var assignments) ->
          Optional.of(
              parseAssignments(
                  assignments,
                  schema,
                  new RowExpressions(schema, targetName, /* hasProposedRow= */ true, now)));
      case DmlStatement.CopySourceRow _ -> {
        Map<Integer, Expression> values = new HashMap<>();
        for (int index : listInsertedIndexes(insert, schema)) {
          values.put(index, (_, proposedRow) -> proposedRow.get(index));
        }
        yield Optional.of(values);
      }
      case DmlStatement.InsertRow _, DmlStatement.DeleteRow _ ->
          throw UnsupportedRowException.create();
    };
  }

  private static Map<Integer, Expression> parseAssignments(
      List<Assignment> assignments, TableSchema schema, RowExpressions expressions) {
    List<Column> columns =
        resolveColumns(assignments.stream().map(Assignment::column).toList(), schema);
    Map<Integer, Expression> values = new HashMap<>();
    for (int position = 0; position < columns.size(); position++) {
      Column column = columns.get(position);
      checkSupported(!schema.primaryKey().contains(column.id()));
      values.put(
          schema.columns().indexOf(column),
          expressions.parseValue(assignments.get(position).value(), column));
    }
    return values;
  }

  private static List<@Nullable Object> assignValues(
      List<@Nullable Object> row,
      Map<Integer, Expression> values,
      List<@Nullable Object> proposedRow) {
    List<@Nullable Object> result = new ArrayList<>(row);
    values.forEach((index, value) -> result.set(index, value.evaluate(row, proposedRow)));
    return result;
  }

  private static List<Object> listKeyValues(
      TableSchema schema, Function<Column, @Nullable Object> values) {
    List<Object> key = new ArrayList<>();
    for (Column column : schema.getKeyColumns()) {
      Object value = values.apply(column);
      // Equal keys must be equal objects, which 0.0 and -0.0 are not.
      if (value == null || value instanceof Double) {
        throw UnsupportedRowException.create();
      }
      key.add(value);
    }
    return key;
  }

  private static List<Integer> listInsertedIndexes(Insert insert, TableSchema schema) {
    return (insert.columns().isEmpty()
            ? schema.columns()
            : resolveColumns(insert.columns(), schema))
        .stream().map(schema.columns()::indexOf).toList();
  }

  private static List<Column> resolveColumns(List<String> names, TableSchema schema) {
    List<Column> columns =
        names.stream()
            .map(name -> schema.findColumn(name).orElseThrow(UnsupportedRowException::create))
            .toList();
    checkSupported(Set.copyOf(columns).size() == columns.size());
    return columns;
  }
}
