package dev.lockstep.sql.postgres.parser;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.lockstep.sql.postgres.Column;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.scope.Relation;
import dev.lockstep.sql.postgres.scope.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Expands DuckDB's stars with modifiers, and COLUMNS, to typed columns. */
record StarParser(Cursor cursor, Context context, Scope scope) {
  private static final Set<String> PATTERN_KEYWORDS =
      Set.of("like", "ilike", "glob", "similar", "not");

  /** Returns the number of tokens before the star of {@code *} or {@code name.*}, or -1. */
  int findStarDistance() {
    int distance = 0;
    while (cursor.peekToken(distance).isIdentifier()
        && cursor.peekKeyword(distance + 1).equals(".")) {
      distance += 2;
    }
    return cursor.peekKeyword(distance).equals("*") ? distance : -1;
  }

  /** Returns the columns of the star at {@code distance}, unless it follows no relation's name. */
  Optional<Supplier<List<Expression>>> findRelationColumns(int distance) {
    return distance == 0
        ? Optional.of(scope.getInputColumns())
        : scope
            .findRelation(cursor.peekToken(distance - 2).getUnquotedText())
            .map(Relation::columns);
  }

  boolean hasModifier(int distance) {
    String keyword = cursor.peekKeyword(distance + 1);
    return PATTERN_KEYWORDS.contains(keyword)
        || Set.of("exclude", "replace", "rename").contains(keyword);
  }

  /** Reads a star of relations or of a struct, with its modifiers. */
  List<Expression> readStar() {
    int distance = findStarDistance();
    int end = cursor.getPosition() + distance + 1;
    List<Expression> columns =
        new ArrayList<>(findRelationColumns(distance).orElse(this::readStructFields).get());
    cursor.setPosition(end);
    checkKnown(columns);
    if (cursor.accept("exclude")) {
      List<List<String>> paths = readEntries(cursor::readQualifiedName);
      paths.stream()
          .flatMap(path -> listExcludedIndexes(columns, path, paths).stream())
          .map(columns::get)
          .toList()
          .forEach(columns::remove);
    }
    if (cursor.accept("replace")) {
      var _ = readEntries(() -> readReplacement(columns));
    }
    if (cursor.accept("rename")) {
      List<Expression> originals = List.copyOf(columns);
      var _ = readEntries(() -> readNewName(originals, columns));
    }
    if (!cursor.isAtAny(PATTERN_KEYWORDS)) {
      return recordColumns(columns);
    }
    String pattern =
        cursor.copyOptional("not")
            + cursor.copyItem()
            + cursor.copyOptional("to")
            + cursor.copyItem();
    return selectColumns(columns, "*" + pattern);
  }

  /** A column of USING stays until {@code paths} has it for every relation that it merges. */
  private List<Integer> listExcludedIndexes(
      List<Expression> columns, List<String> path, List<List<String>> paths) {
    String name = path.getLast();
    List<Integer> mergedIndexes = findIndexes(columns, List.of(name));
    List<String> owners = new ArrayList<>();
    for (Relation relation :
        scope.hasMergedColumns() ? scope.getRelations() : List.<Relation>of()) {
      List<Integer> ownIndexes = findIndexes(columns, List.of(relation.name(), name));
      mergedIndexes.removeAll(ownIndexes);
      if (ownIndexes.isEmpty() && !findIndexes(relation.columns().get(), List.of(name)).isEmpty()) {
        owners.add(relation.name());
      }
    }
    if (owners.stream().noneMatch(owner -> namesColumn(path, owner, name))) {
      return listIndexes(columns, path);
    }
    owners.removeIf(owner -> paths.stream().anyMatch(other -> namesColumn(other, owner, name)));
    return owners.isEmpty() ? mergedIndexes : List.of();
  }

  private static boolean namesColumn(List<String> path, String relation, String column) {
    return path.size() > 1
        && Ascii.equalsIgnoreCase(path.get(path.size() - 2), relation)
        && Ascii.equalsIgnoreCase(path.getLast(), column);
  }

  private List<Expression> readStructFields() {
    int start = cursor.getPosition();
    String name = cursor.readName();
    if (scope.findValue(name).isEmpty() && scope.findRelation(name).isEmpty()) {
      throw new DialectException(
          "42P01", "missing FROM-clause entry for table \"%s\"".formatted(name));
    }
    cursor.setPosition(start);
    return listFields(new PrimaryParser(cursor, context, scope).readStarOperand());
  }

  /** Returns what {@code value.*} expands to. */
  List<Expression> listFields(Expression value) {
    if (value.isWholeRow()) {
      return recordColumns(value.getElements());
    }
    if (!value.getType().engineName().startsWith("STRUCT(")) {
      throw DialectException.createUnsupported(
          ".* of a value that is not known to be a struct", "name the fields");
    }
    return context.describeFields(value.getType()).stream()
        .map(
            field ->
                context
                    .callFunction("struct_extract", value, Expression.ofString(field.name()))
                    .withLabel(field.name()))
        .toList();
  }

  /** Reads {@code COLUMNS(...)}. */
  List<Expression> readColumns() {
    int start = cursor.getPosition();
    cursor.expect("columns", "(");
    if (findStarDistance() >= 0) {
      List<Expression> columns = readStar();
      cursor.expect(")");
      return columns;
    }
    cursor.setPosition(start);
    List<Expression> columns = scope.getInputColumns().get();
    checkKnown(columns);
    return selectColumns(columns, cursor.copyItem() + cursor.copyItem());
  }

  /** Returns the names that DuckDB gives to the select item {@code sql} over the input columns. */
  List<String> listNames(String sql) {
    return listNames(scope.getInputColumns().get(), sql);
  }

  private List<String> listNames(List<Expression> columns, String sql) {
    String source =
        columns.stream()
            .map(column -> "NULL AS " + Cursor.quoteName(column.getLabel()))
            .distinct()
            .collect(joining(", "));
    return Lists.transform(
        context.describeQuery("SELECT " + sql + " FROM (SELECT " + source + ")"), Column::name);
  }

  /** DuckDB matches the names, since {@code sql} has its patterns and lambdas. */
  private List<Expression> selectColumns(List<Expression> columns, String sql) {
    List<String> names = listNames(columns, sql);
    return recordColumns(
        columns.stream().filter(column -> names.contains(column.getLabel())).toList());
  }

  private List<Expression> recordColumns(List<Expression> columns) {
    if (columns.isEmpty()) {
      throw new DialectException("42601", "a star selects no column");
    }
    columns.forEach(column -> context.getColumnUsage().addReference(column.getSql()));
    return columns;
  }

  private static void checkKnown(List<Expression> columns) {
    if (columns.contains(Scope.OPAQUE_COLUMNS)) {
      throw DialectException.createUnsupported(
          "selecting among columns that are not known here", "name the columns");
    }
  }

  private <T> List<T> readEntries(Supplier<T> reader) {
    return cursor.accept("(") ? cursor.readListUntil(")", reader) : List.of(reader.get());
  }

  private String readReplacement(List<Expression> columns) {
    Expression value = new ExpressionParser(cursor, context, scope).readExpression();
    cursor.expect("as");
    String name = cursor.readName();
    List<Integer> indexes = listIndexes(columns, List.of(name));
    if (indexes.size() > 1) {
      throw Scope.createAmbiguityError("column", name);
    }
    columns.set(indexes.getFirst(), value.withAlias(name));
    return name;
  }

  private String readNewName(List<Expression> originals, List<Expression> columns) {
    List<Integer> indexes = listIndexes(originals, cursor.readQualifiedName());
    cursor.expect("as");
    String name = cursor.readName();
    indexes.forEach(index -> columns.set(index, columns.get(index).withAlias(name)));
    return name;
  }

  /** Returns the indexes of the columns that {@code path} names, or throws if there is none. */
  private static List<Integer> listIndexes(List<Expression> columns, List<String> path) {
    List<Integer> indexes = findIndexes(columns, path);
    if (indexes.isEmpty()) {
      throw Scope.createMissingColumnError(path);
    }
    return indexes;
  }

  private static List<Integer> findIndexes(List<Expression> columns, List<String> path) {
    String prefix =
        path.size() == 1
            ? ""
            : Ascii.toLowerCase(Cursor.quoteName(path.get(path.size() - 2)) + ".");
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Expression column = columns.get(index);
      if (Ascii.equalsIgnoreCase(column.getLabel(), path.getLast())
          && Ascii.toLowerCase(column.getSql()).startsWith(prefix)) {
        indexes.add(index);
      }
    }
    return indexes;
  }
}
