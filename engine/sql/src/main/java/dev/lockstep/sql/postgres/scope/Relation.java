package dev.lockstep.sql.postgres.scope;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.cast.Scales;
import dev.lockstep.sql.postgres.parser.Cursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A FROM item. Each of its columns is an expression with a label.
 *
 * @param scaledIndexes the columns whose {@link Scales} follow as hidden columns, in this order
 * @param matchMarker the name of the hidden column that is true in each row, or empty
 * @param tablePath the name of a table or view as written, or empty for an alias or another item
 */
public record Relation(
    String name,
    Supplier<List<Expression>> columns,
    List<Integer> scaledIndexes,
    String matchMarker,
    List<String> tablePath) {
  public static final String UNNAMED_SUBQUERY = "unnamed_subquery";

  public Relation {
    columns = Suppliers.memoize(columns::get);
  }

  public Relation(String name, Supplier<List<Expression>> columns) {
    this(name, columns, List.of());
  }

  public Relation(String name, Supplier<List<Expression>> columns, List<Integer> scaledIndexes) {
    this(name, columns, scaledIndexes, "", List.of());
  }

  public Relation withTablePath(List<String> path) {
    return new Relation(name, columns, scaledIndexes, matchMarker, path);
  }

  /** Returns whether {@code path} names one of the known columns. */
  boolean providesPath(List<String> path) {
    return (path.size() == 1 || Ascii.equalsIgnoreCase(name, path.get(path.size() - 2)))
        && columns.get().stream()
            .anyMatch(
                column ->
                    !column.equals(Scope.OPAQUE_COLUMNS)
                        && Ascii.equalsIgnoreCase(column.getLabel(), path.getLast()));
  }

  public boolean hasHiddenColumns() {
    return !scaledIndexes.isEmpty() || !matchMarker.isEmpty();
  }

  /** Returns this relation under an alias, which may rename its first columns. */
  public Relation withAlias(String alias, List<String> columnNames) {
    return new Relation(
        alias,
        () -> {
          List<Expression> renamed = new ArrayList<>(columns.get());
          for (int index = 0;
              index < Math.min(columnNames.size(), renamed.size())
                  && !renamed.get(index).equals(Scope.OPAQUE_COLUMNS);
              index++) {
            renamed.set(index, renamed.get(index).withAlias(columnNames.get(index)));
          }
          return renamed;
        },
        scaledIndexes,
        matchMarker,
        List.of());
  }

  public boolean hasRepeatedLabels() {
    return !listEngineNames().equals(Lists.transform(columns.get(), Expression::getLabel));
  }

  /** Returns the labels, in which each repetition has a suffix that makes it unique. */
  public List<String> listEngineNames() {
    List<String> labels = Lists.transform(columns.get(), Expression::getLabel);
    if (columns.get().contains(Scope.OPAQUE_COLUMNS)) {
      return labels;
    }
    Set<String> reservedNames = new HashSet<>(Lists.transform(labels, Ascii::toLowerCase));
    Set<String> seenLabels = new HashSet<>();
    List<String> names = new ArrayList<>();
    for (String label : labels) {
      String engineName = label;
      if (!seenLabels.add(Ascii.toLowerCase(label))) {
        do {
          engineName += "_" + names.size();
        } while (!reservedNames.add(Ascii.toLowerCase(engineName)));
      }
      names.add(engineName);
    }
    return names;
  }

  /** Returns this relation with the qualified name of each column as its SQL. */
  public Relation qualifyColumns() {
    return new Relation(
        name,
        () ->
            Streams.zip(columns.get().stream(), listEngineNames().stream(), this::qualifyColumn)
                .toList());
  }

  /** Like {@link #qualifyColumns}, with the names that the hidden columns have in the SQL. */
  public Relation qualifyColumns(List<String> scaleNames, String markerName) {
    return new Relation(
        name,
        () -> {
          List<Expression> qualified = new ArrayList<>(qualifyColumns().columns().get());
          for (int index = 0; index < scaledIndexes.size(); index++) {
            Expression key = qualified.get(scaledIndexes.get(index));
            Expression scale =
                Expression.of(Cursor.quotePath(List.of(name, scaleNames.get(index))), SqlType.TEXT);
            qualified.set(
                scaledIndexes.get(index),
                key.withElements(List.of(Scales.restoreText(key, scale))));
          }
          return qualified;
        },
        scaledIndexes,
        markerName,
        tablePath);
  }

  private Expression qualifyColumn(Expression column, String engineName) {
    return column.equals(Scope.OPAQUE_COLUMNS)
        ? column
        : Expression.of(Cursor.quotePath(List.of(name, engineName)), column::getType)
            .withLabelOf(column);
  }

  public SqlType getRowType() {
    List<Expression> fields = columns.get();
    if (fields.stream().anyMatch(column -> column.getType().equals(SqlType.OPAQUE))
        || fields.stream().map(column -> Ascii.toLowerCase(column.getLabel())).distinct().count()
            < fields.size()) {
      return SqlType.OPAQUE;
    }
    return SqlType.fromEngineName(
        fields.stream()
            .map(
                column -> Cursor.quoteName(column.getLabel()) + " " + column.getType().engineName())
            .collect(joining(", ", "STRUCT(", ")")));
  }
}
