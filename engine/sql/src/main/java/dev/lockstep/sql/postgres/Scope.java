package dev.lockstep.sql.postgres;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The relations that one query level can name. It serves only to find types: the output keeps every
 * name, and DuckDB resolves it.
 */
final class Scope {
  /** Substitutes for the columns of a construct that only DuckDB can expand, such as PIVOT. */
  static final Expression OPAQUE_COLUMNS = Expression.of("*", SqlType.OPAQUE);

  /** A FROM item. Each of its columns is an expression with a label. */
  record Relation(String name, Supplier<List<Expression>> columns) {
    Relation {
      columns = Suppliers.memoize(columns::get);
    }

    /** Returns this relation under an alias, which may rename its first columns. */
    Relation withAlias(String alias, List<String> columnNames) {
      return new Relation(
          alias,
          () -> {
            List<Expression> renamed = new ArrayList<>(columns.get());
            for (int index = 0;
                index < Math.min(columnNames.size(), renamed.size())
                    && !renamed.get(index).equals(OPAQUE_COLUMNS);
                index++) {
              renamed.set(index, renamed.get(index).withLabel(columnNames.get(index)));
            }
            return renamed;
          });
    }

    /** Returns this relation with the qualified name of each column as its SQL. */
    Relation qualifyColumns() {
      return new Relation(
          name,
          () ->
              columns.get().stream()
                  .map(
                      column ->
                          column.equals(OPAQUE_COLUMNS)
                              ? column
                              : Expression.of(
                                      Cursor.quoteName(name)
                                          + "."
                                          + Cursor.quoteName(column.getLabel()),
                                      column::getType)
                                  .withLabel(column.getLabel()))
                  .toList());
    }
  }

  private final @Nullable Scope parent;
  private final List<Relation> relations = new ArrayList<>();
  private final Map<String, Relation> commonTables = new HashMap<>();
  private final Set<String> nullExtendedNames = new HashSet<>();
  private final List<Expression> aliases = new ArrayList<>();
  private final List<Expression> functionValues = new ArrayList<>();
  private Supplier<List<Expression>> outputs = List::of;
  private int expansionCount;
  private boolean hasMergedColumns;

  Scope(@Nullable Scope parent) {
    this.parent = parent;
  }

  void addRelation(Relation relation) {
    relations.add(relation);
  }

  void addRelations(Scope other) {
    relations.addAll(other.relations);
    functionValues.addAll(other.functionValues);
    nullExtendedNames.addAll(other.nullExtendedNames);
  }

  int getRelationCount() {
    return relations.size();
  }

  /** Records that an outer join can replace the rows of a range of relations with NULL. */
  void markNullExtended(int startIndex, int endIndex) {
    relations
        .subList(startIndex, endIndex)
        .forEach(relation -> nullExtendedNames.add(relation.name()));
  }

  private boolean isNullExtended(Relation relation) {
    return relations.contains(relation)
        ? nullExtendedNames.contains(relation.name())
        : parent != null && parent.isNullExtended(relation);
  }

  /**
   * Returns whether DuckDB would read {@code name} as an alias, and PostgreSQL as an outer column.
   */
  boolean hidesOuterColumn(String name) {
    if (parent == null
        || relations.stream().anyMatch(relation -> hasColumn(relation.columns().get(), name))) {
      return false;
    }
    return hasColumn(aliases, name)
        ? parent.findInputColumn(name).isPresent()
        : parent.hidesOuterColumn(name);
  }

  /** A view qualifies such a column, since an inner table can later get one with its name. */
  private boolean isOuterColumn(String name) {
    return findLocalColumn(name).isEmpty() && findAlias(name).isEmpty() && !isMergedOutside();
  }

  private boolean isMergedOutside() {
    return parent != null && (parent.hasMergedColumns || parent.isMergedOutside());
  }

  private static boolean hasColumn(List<Expression> columns, String name) {
    return columns.stream()
        .anyMatch(
            column ->
                column.equals(OPAQUE_COLUMNS) || Ascii.equalsIgnoreCase(column.getLabel(), name));
  }

  /** DuckDB has a row of NULL fields where an outer join has found no match. */
  private Expression createRowReference(Relation relation) {
    List<Expression> columns = relation.columns().get();
    String sql = Cursor.quoteName(relation.name());
    if (isNullExtended(relation) && !columns.contains(OPAQUE_COLUMNS)) {
      sql =
          columns.stream()
              .map(column -> column + " IS NOT NULL")
              .collect(joining(" OR ", "CASE WHEN ", " THEN " + sql + " END"));
    }
    return Expression.of(sql, () -> getRowType(relation))
        .withElements(relation.qualifyColumns().columns().get())
        .withLabel(relation.name());
  }

  /** Lets the name of the last relation, a function, refer to its only column. */
  void addFunctionValue() {
    Relation function = relations.getLast();
    if (function.columns().get().size() == 1) {
      functionValues.add(function.columns().get().getFirst().withLabel(function.name()));
    }
  }

  private Optional<Expression> findFunctionValue(String name) {
    return findColumn(functionValues, name)
        .or(() -> parent == null ? Optional.empty() : parent.findFunctionValue(name));
  }

  /** Returns the scope of a lateral FROM item, which sees only the items before it. */
  Scope copyScope() {
    Scope copy = new Scope(parent);
    copy.addRelations(this);
    return copy;
  }

  /** Adds the columns of a query in parentheses, which a following ORDER BY can name. */
  void addOutputs(Supplier<List<Expression>> columns) {
    outputs = columns;
  }

  /** Counts an expression that DuckDB expands to several columns, such as COLUMNS(). */
  void countExpansion() {
    expansionCount++;
  }

  int getExpansionCount() {
    return expansionCount;
  }

  /** Records a join with USING or NATURAL. */
  void markMergedColumns() {
    hasMergedColumns = true;
  }

  boolean hasMergedColumns() {
    return hasMergedColumns;
  }

  /** Returns a reference to a column. If there is none, only asking for its type fails. */
  Expression createReference(List<String> path, boolean isInView) {
    String name = path.getLast();
    Optional<Expression> functionValue = findFunctionValue(name);
    if (functionValue.isPresent() && path.size() == 1 && findInputColumn(name).isEmpty()) {
      return functionValue.get();
    }
    if (path.size() == 1) {
      Optional<Expression> input = findInputColumn(name);
      if (input.filter(value -> value.getSql().startsWith("\"")).isPresent()
          && (hidesOuterColumn(name) || (isInView && isOuterColumn(name)))) {
        return input.get();
      }
      Optional<Relation> relation = findRelation(name);
      if (input.isEmpty() && relation.isPresent() && findAlias(name).isEmpty()) {
        return createRowReference(relation.get());
      }
    }
    Optional<Expression> column =
        path.size() == 1
            ? findValue(name)
            : findRelation(path.get(path.size() - 2))
                .flatMap(relation -> findColumn(relation.columns().get(), name));
    return Expression.of(
            Cursor.quotePath(path),
            () ->
                column
                    .orElseThrow(
                        () ->
                            new DialectException(
                                "42703",
                                "column \"%s\" does not exist".formatted(String.join(".", path))))
                    .getType())
        .withLabel(name);
  }

  void addCommonTable(Relation relation) {
    commonTables.put(Ascii.toLowerCase(relation.name()), relation);
  }

  /** Adds an item of the select list, which DuckDB lets later expressions name. */
  void addAlias(Expression item) {
    aliases.add(item);
  }

  Optional<Relation> findCommonTable(String name) {
    return Optional.ofNullable(commonTables.get(Ascii.toLowerCase(name)))
        .or(() -> parent == null ? Optional.empty() : parent.findCommonTable(name));
  }

  Optional<Relation> findRelation(String name) {
    return relations.stream()
        .filter(relation -> Ascii.equalsIgnoreCase(relation.name(), name))
        .findFirst()
        .or(() -> parent == null ? Optional.empty() : parent.findRelation(name));
  }

  /** Returns the column of a FROM item that has {@code name}, at this level or an outer one. */
  Optional<Expression> findInputColumn(String name) {
    return findLocalColumn(name)
        .or(() -> parent == null ? Optional.empty() : parent.findInputColumn(name));
  }

  /** Returns what an unqualified {@code name} refers to: a column, an alias or a whole row. */
  Optional<Expression> findValue(String name) {
    return findInputColumn(name)
        .or(() -> findAlias(name))
        .or(
            () ->
                findRelation(name).map(relation -> Expression.of("*", () -> getRowType(relation))));
  }

  private static SqlType getRowType(Relation relation) {
    List<Expression> columns = relation.columns().get();
    if (columns.stream().anyMatch(column -> column.getType().equals(SqlType.OPAQUE))
        || columns.stream().map(column -> Ascii.toLowerCase(column.getLabel())).distinct().count()
            < columns.size()) {
      return SqlType.OPAQUE;
    }
    return SqlType.fromEngineName(
        columns.stream()
            .map(
                column -> Cursor.quoteName(column.getLabel()) + " " + column.getType().engineName())
            .collect(joining(", ", "STRUCT(", ")")));
  }

  private Optional<Expression> findAlias(String name) {
    return findColumn(aliases, name)
        .or(() -> findColumn(outputs.get(), name))
        .or(() -> parent == null ? Optional.empty() : parent.findAlias(name));
  }

  private Optional<Expression> findLocalColumn(String name) {
    for (Relation relation : relations) {
      Optional<Expression> column = findColumn(relation.columns().get(), name);
      if (column.isPresent()) {
        return column;
      }
    }
    return Optional.empty();
  }

  static Optional<Expression> findColumn(List<Expression> columns, String name) {
    Expression match = null;
    for (Expression column : columns) {
      if (Ascii.equalsIgnoreCase(column.getLabel(), name)) {
        if (match != null) {
          throw new DialectException(
              "42702",
              "column reference \"%s\" is ambiguous; names compare without letter case"
                  .formatted(name));
        }
        match = column;
      }
    }
    return Optional.ofNullable(
        match == null && columns.contains(OPAQUE_COLUMNS) ? OPAQUE_COLUMNS : match);
  }
}
