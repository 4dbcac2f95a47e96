package dev.lockstep.differential.grammar;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.differential.grammar.NestedType.ListOf;
import dev.lockstep.differential.grammar.NestedType.Literal;
import dev.lockstep.differential.grammar.NestedType.MapOf;
import dev.lockstep.differential.grammar.NestedType.Scalar;
import dev.lockstep.differential.grammar.NestedType.Struct;
import dev.lockstep.differential.history.Query;
import dev.lockstep.differential.history.Statement;
import dev.lockstep.differential.history.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Generates a table of nested columns, its rows, changes of its fields, and queries of paths. */
final class NestedSteps {
  private static final String TABLE = Step.DATASET + ".nested";
  private static final int CHANGE_COUNT = 16;
  private static final int BULK_ROW_COUNT = 5_000;

  /** An expression for a part of a row. */
  private record Path(String sql, NestedType type) {}

  /** A changed type, and the clause of ALTER TABLE that makes it. */
  private record Alteration(NestedType type, String clause) {}

  private final Choices choices;
  private final boolean hasKey;
  private final Map<String, NestedType> columns = new LinkedHashMap<>();
  private final List<Step> steps = new ArrayList<>();
  private int nameCount;
  private int rowCount;

  NestedSteps(Choices choices) {
    this.choices = choices;
    this.hasKey = choices.drawBoolean(40);
  }

  List<Step> generateSteps() {
    choices
        .generateList(2, 3, () -> NestedType.drawType(choices, 3, this::createName))
        .forEach(type -> columns.put(createName(), type));
    String create =
        "CREATE TABLE "
            + TABLE
            + " (k BIGINT%s, "
            + joinColumns((name, type) -> name + " " + type.toSql())
            + ")";
    // DuckDB changes no type in a table with an index, and all keys are distinct.
    addWrite(create.formatted(hasKey ? " PRIMARY KEY" : ""), create.formatted(""));
    for (int change = 0; change < CHANGE_COUNT; change++) {
      switch (change < 3 ? change : choices.drawInt(0, 8)) {
        case 0 -> addInsert();
        case 1 -> addLoad();
        case 2 -> addBulkInsert();
        case 3, 4 -> addCorrection();
        default -> addAlteration();
      }
      if (change == CHANGE_COUNT / 2 || change == CHANGE_COUNT - 1) {
        steps.add(new Step.Compaction());
      }
      addRead(
          "SELECT count(*) AS n, %s FROM %s GROUP BY ALL"
              .formatted(joinColumns((name, _) -> name + "::VARCHAR AS " + name), TABLE));
      choices.generateList(2, 3, this::generateQuery).forEach(this::addRead);
    }
    return steps;
  }

  private String createName() {
    return "f" + nameCount++;
  }

  private String joinColumns(BiFunction<String, NestedType, String> renderer) {
    return columns.entrySet().stream()
        .map(column -> renderer.apply(column.getKey(), column.getValue()))
        .collect(joining(", "));
  }

  private void addWrite(String sql, String referenceSql) {
    steps.add(
        new Step.Write(
            List.of(Step.Write.createSqlOperation(Statement.of(sql))),
            List.of(Statement.of(referenceSql))));
  }

  private void addRead(String sql) {
    steps.add(
        choices.drawBoolean(15)
            ? new Step.DeferredRead(Query.of(sql))
            : new Step.Read(Query.of(sql)));
  }

  private void addInsert() {
    List<String> rows =
        choices.generateList(
            1,
            6,
            () ->
                "(%d, %s)"
                    .formatted(
                        rowCount++, joinColumns((_, type) -> type.drawValue(choices).sql())));
    steps.add(
        Step.Write.of(Statement.of("INSERT INTO " + TABLE + " VALUES " + String.join(", ", rows))));
  }

  private void addLoad() {
    ObjectNode operation = Step.Write.createTableOperation(hasKey ? "upsert" : "append", TABLE);
    ArrayNode rows = operation.putArray("rows");
    StringJoiner values = new StringJoiner(", ");
    for (int count = choices.drawInt(1, 12); count > 0; count--) {
      ObjectNode row = rows.addObject().put("k", rowCount);
      String sql =
          joinColumns(
              (name, type) -> {
                Literal value = type.drawValue(choices);
                row.set(name, value.json());
                return value.sql();
              });
      values.add("(" + rowCount++ + ", " + sql + ")");
    }
    steps.add(
        new Step.Write(
            List.of(operation),
            List.of(Statement.of("INSERT INTO " + TABLE + " VALUES " + values))));
  }

  private void addBulkInsert() {
    String values =
        joinColumns(
            (_, type) ->
                choices.generateList(5, 5, () -> type.drawValue(choices).sql()) + "[1 + i % 5]");
    steps.add(
        Step.Write.of(
            Statement.of(
                "INSERT INTO %s SELECT i, %s FROM range(%d, %d) AS numbers(i)"
                    .formatted(TABLE, values, rowCount, rowCount + BULK_ROW_COUNT))));
    rowCount += BULK_ROW_COUNT;
  }

  private void addCorrection() {
    String name = choices.pickOne(List.copyOf(columns.keySet()));
    String statement =
        choices.drawBoolean(50)
            ? "DELETE FROM " + TABLE
            : "UPDATE %s SET %s = %s"
                .formatted(TABLE, name, requireNonNull(columns.get(name)).drawValue(choices).sql());
    steps.add(
        Step.Write.of(
            Statement.of(
                statement
                    + " WHERE k % 3 = "
                    + choices.drawInt(0, 2)
                    + " AND "
                    + generatePredicate())));
  }

  private void addAlteration() {
    String name = choices.pickOne(List.copyOf(columns.keySet()));
    Alteration alteration = alterType(name, requireNonNull(columns.get(name)));
    if (alteration != null) {
      columns.put(name, alteration.type);
      // DuckDB's cast between structs matches fields by name.
      String reference =
          alteration.clause.startsWith("RENAME")
              ? alteration.clause
              : "ALTER COLUMN " + name + " TYPE " + alteration.type.toSql();
      addWrite(
          "ALTER TABLE " + TABLE + " " + alteration.clause,
          "ALTER TABLE " + TABLE + " " + reference);
    }
  }

  /** Returns null if the drawn part of {@code type} cannot change. */
  private @Nullable Alteration alterType(String path, NestedType type) {
    return switch (type) {
      case Scalar(var scalar) -> {
        List<ColumnType> wider =
            scalar.listWiderTypes().stream()
                .filter(other -> other.getFamily() == scalar.getFamily())
                .toList();
        Scalar widened = wider.isEmpty() ? null : new Scalar(choices.pickOne(wider));
        yield widened == null
            ? null
            : new Alteration(widened, "ALTER COLUMN " + path + " TYPE " + widened.toSql());
      }
      case ListOf(var element) ->
          wrapAlteration(alterType(path + ".element", element), ListOf::new);
      case MapOf(boolean hasTextKeys, var value) ->
          wrapAlteration(
              alterType(path + ".value", value), changed -> new MapOf(hasTextKeys, changed));
      case Struct(var fields) -> alterStruct(path, fields);
    };
  }

  private static @Nullable Alteration wrapAlteration(
      @Nullable Alteration inner, UnaryOperator<NestedType> wrapper) {
    return inner == null ? null : new Alteration(wrapper.apply(inner.type), inner.clause);
  }

  private Alteration alterStruct(String path, Map<String, NestedType> fields) {
    String name = choices.pickOne(List.copyOf(fields.keySet()));
    Map<String, NestedType> changed = new LinkedHashMap<>(fields);
    Alteration inner =
        choices.drawBoolean(50)
            ? alterType(path + "." + name, requireNonNull(fields.get(name)))
            : null;
    String newName = createName();
    String clause;
    if (inner != null) {
      changed.put(name, inner.type);
      clause = inner.clause;
    } else if (fields.size() > 1 && choices.drawBoolean(40)) {
      changed.remove(name);
      clause = "DROP COLUMN " + path + "." + name;
    } else if (choices.drawBoolean(30)) {
      changed.clear();
      fields.forEach((field, type) -> changed.put(field.equals(name) ? newName : field, type));
      clause = "RENAME COLUMN %s.%s TO %s".formatted(path, name, newName);
    } else {
      NestedType added =
          NestedType.drawType(
              choices, choices.drawInt(0, path.contains(".") ? 1 : 2), this::createName);
      changed.put(newName, added);
      clause = "ADD COLUMN %s.%s %s".formatted(path, newName, added.toSql());
    }
    return new Alteration(new Struct(changed), clause);
  }

  private Path drawColumn() {
    String name = choices.pickOne(List.copyOf(columns.keySet()));
    return new Path(name, requireNonNull(columns.get(name)));
  }

  /** Follows fields, subscripts and keys, usually to a scalar. */
  private Path drawPath(Path start) {
    if (choices.drawBoolean(15)) {
      return start;
    }
    return switch (start.type) {
      case Scalar _ -> start;
      case ListOf(var element) ->
          drawPath(new Path(start.sql + "[" + choices.drawInt(-2, 3) + "]", element));
      case MapOf map ->
          drawPath(
              new Path(
                  start.sql + "[" + map.formatKey(choices.drawInt(0, NestedType.KEY_COUNT)) + "]",
                  map.value()));
      case Struct(var fields) -> {
        String name = choices.pickOne(List.copyOf(fields.keySet()));
        yield drawPath(new Path("(" + start.sql + ")." + name, requireNonNull(fields.get(name))));
      }
    };
  }

  private String generateScalar(Path start) {
    Path path = drawPath(start);
    return switch (path.type) {
      case Scalar _ -> path.sql;
      case ListOf _ -> "len(" + path.sql + ")";
      case MapOf _ ->
          choices
              .pickOne("len(map_keys(%s))", "len(map_values(%s))", "map_keys(%s)[1]")
              .formatted(path.sql);
      case Struct _ -> "(" + path.sql + " IS NULL)";
    };
  }

  private String generatePredicate() {
    Path path = drawPath(drawColumn());
    return switch (path.type) {
      case Scalar(var type) when type != ColumnType.JSON ->
          path.sql
              + choices.pickOne(" = ", " < ", " >= ")
              + type.drawValue(choices, 0).toTypedSql();
      case ListOf(Scalar(var type)) when type != ColumnType.JSON ->
          choices
              .pickOne(
                  "list_contains(%s, %s)",
                  "NOT list_contains(%s, %s)", "%2$s = ANY (%1$s)", "NOT (%2$s = ANY (%1$s))")
              .formatted(path.sql, type.drawValue(choices, 5).toTypedSql());
      case MapOf map ->
          "map_contains(%s, %s)".formatted(path.sql, map.formatKey(choices.drawInt(0, 2)));
      default -> path.sql + choices.pickOne(" IS NULL", " IS NOT NULL");
    };
  }

  private String generateQuery() {
    String condition = choices.drawBoolean(60) ? generatePredicate() : "TRUE";
    Path column = drawColumn();
    Path path = choices.drawBoolean(50) ? column : drawPath(column);
    Path list =
        switch (path.type) {
          case ListOf _ -> path;
          case MapOf map -> new Path("map_values(" + path.sql + ")", new ListOf(map.value()));
          default -> null;
        };
    String source;
    String value;
    if (list != null && choices.drawBoolean(60)) {
      source =
          choices
              .pickOne(
                  "%1$s, unnest(%2$s) AS elements(e)",
                  "%1$s, LATERAL (SELECT unnest(%2$s) AS e)",
                  "(SELECT *, unnest(%2$s) AS e FROM %1$s)")
              .formatted(TABLE, list.sql);
      value = generateScalar(new Path("e", ((ListOf) list.type).element()));
    } else {
      source =
          choices
              .pickOne(
                  "%1$s",
                  "(FROM %1$s UNION ALL FROM %1$s WHERE k < 9)",
                  "(SELECT b.* FROM range(40) AS a(i) LEFT JOIN %1$s AS b ON b.k = 2 * a.i)",
                  "(FROM %1$s ORDER BY k DESC LIMIT 30)")
              .formatted(TABLE);
      value = generateScalar(column);
    }
    return "SELECT %s AS v, count(*) AS n, sum(k) AS total FROM %s WHERE %s GROUP BY 1"
        .formatted(value, source, condition);
  }
}
