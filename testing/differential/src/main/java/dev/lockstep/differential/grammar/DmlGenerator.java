package dev.lockstep.differential.grammar;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.differential.history.Statement;
import dev.lockstep.differential.history.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates writes of rows, as SQL and as JSON operations. */
final class DmlGenerator {
  private static final String TARGET_ALIAS = "target_row";

  private final Choices choices;
  private final Schema schema;
  private final Features features;

  DmlGenerator(Choices choices, Schema schema, Features features) {
    this.choices = choices;
    this.schema = schema;
    this.features = features;
  }

  Step.Write generateWrite(Table table) {
    ExpressionGenerator expressions = new ExpressionGenerator(choices, schema, features);
    if (choices.drawBoolean(40)) {
      return generateInsert(table);
    }
    if (choices.drawBoolean(25)) {
      return generateDeleteOperation(table);
    }
    return Step.Write.of(
        expressions.buildStatement(
            switch (choices.drawInt(0, 7)) {
              case 0 -> generateInsertSelect(table, expressions);
              case 1 -> generateMerge(table, expressions);
              case 2, 3, 4 -> generateUpdate(table, expressions);
              default -> generateDelete(table, expressions);
            }));
  }

  Step.Write generateInsert(Table table) {
    if (choices.drawBoolean(50)) {
      return addRows(
          table,
          Step.Write.createTableOperation(
              table.hasKey() ? "upsert" : "append", table.getQualifiedName()),
          List.of());
    }
    String insert =
        "INTO "
            + table.getQualifiedName()
            + " "
            + formatValues(generateDistinctRows(table, table.primaryKey()));
    String column = choices.pickOne(table.listNonKeyColumns()).name();
    return Step.Write.of(
        Statement.of(
            switch (table.hasKey() ? choices.drawInt(0, 4) : 0) {
              case 0 -> "INSERT " + insert;
              case 1 -> "INSERT OR IGNORE " + insert;
              case 2 ->
                  "INSERT %s ON CONFLICT DO UPDATE SET %s = excluded.%s"
                      .formatted(insert, column, column);
              default -> "INSERT OR REPLACE " + insert;
            }));
  }

  /**
   * Fills {@code table} with several row groups. Keys and timestamps ascend, so that bounds prune.
   */
  Step.Write generateBulkInsert(Table table) {
    List<String> items = generateBulkValues(table);
    return createBulkInsert(table, items, 0, choices.drawInt(125_000, 190_000));
  }

  Step.Write generateBulkInsert(Table table, int firstKey, int rowCount) {
    return createBulkInsert(table, generateBulkValues(table), firstKey, rowCount);
  }

  /**
   * Uploads thousands of rows, which repeat a few drawn ones with keys from {@code firstKey} on.
   */
  Step.Write generateBulkUpload(Table table, int firstKey) {
    List<List<Value>> patterns =
        choices.generateList(
            5,
            40,
            () ->
                table.columns().stream()
                    .map(this::drawValue)
                    .map(this::replaceInfiniteDate)
                    .toList());
    int rowCount = choices.drawInt(3_000, 12_000);
    int runLength = choices.pickOne(List.of(1, 13, 2_000));
    ObjectNode operation =
        Step.Write.createTableOperation(
            table.hasKey() ? "upsert" : "append", table.getQualifiedName());
    ArrayNode jsonRows = operation.putArray("rows");
    for (int key = firstKey; key < firstKey + rowCount; key++) {
      List<Value> row = patterns.get(key / runLength % patterns.size());
      ObjectNode jsonRow = jsonRows.addObject();
      for (int index = 0; index < row.size(); index++) {
        jsonRow.set(table.columns().get(index).name().replace("\"", ""), row.get(index).toJson());
      }
      jsonRow.put(DdlGenerator.JOIN_COLUMN, key);
    }
    List<Statement> statements = new ArrayList<>();
    for (int index = 0; index < patterns.size(); index++) {
      statements.add(
          Statement.of(
              "INSERT %sINTO %s SELECT pattern.* REPLACE (i AS %s) FROM range(%d, %d) AS numbers(i), (%s) AS pattern(%s) WHERE i // %d %% %d = %d"
                  .formatted(
                      table.hasKey() ? "OR REPLACE " : "",
                      table.getQualifiedName(),
                      DdlGenerator.JOIN_COLUMN,
                      firstKey,
                      firstKey + rowCount,
                      formatValues(List.of(patterns.get(index))),
                      String.join(", ", table.listColumnNames()),
                      runLength,
                      patterns.size(),
                      index)));
    }
    return new Step.Write(List.of(operation), statements);
  }

  private List<String> generateBulkValues(Table table) {
    List<String> items = new ArrayList<>();
    for (Table.Column column : table.columns()) {
      if (column.name().equals(DdlGenerator.JOIN_COLUMN)) {
        items.add("i");
      } else if (column.type() == ColumnType.TIMESTAMP) {
        items.add("TIMESTAMP '2024-03-09' + to_seconds(i * 2)");
      } else {
        List<String> values = choices.generateList(5, 11, () -> drawValue(column).toTypedSql());
        items.add(
            "[%s][1 + i // %s %% %d]"
                .formatted(
                    String.join(", ", values), choices.pickOne("1", "13", "30000"), values.size()));
      }
    }
    return items;
  }

  private static Step.Write createBulkInsert(
      Table table, List<String> items, int firstKey, int rowCount) {
    return Step.Write.of(
        Statement.of(
            "INSERT INTO %s SELECT %s FROM range(%d, %d) AS numbers(i)"
                .formatted(
                    table.getQualifiedName(),
                    String.join(", ", items),
                    firstKey,
                    firstKey + rowCount)));
  }

  /**
   * Inserts one row, and deletes it with a disjunction whose first term is true for it. The bounds
   * of its file then decide a predicate whose second term may fail.
   */
  List<Step> generateInsertAndDelete(Table table) {
    List<Value> row =
        table.columns().stream().map(column -> column.type().drawValue(choices, 0)).toList();
    int index = choices.drawInt(0, row.size() - 1);
    ExpressionGenerator expressions =
        new ExpressionGenerator(choices, schema, features.withoutParameters());
    String delete =
        "DELETE FROM %s WHERE %s %s %s OR %s"
            .formatted(
                table.getQualifiedName(),
                table.columns().get(index).name(),
                choices.pickOne("=", "<=", ">="),
                row.get(index).toLiteral(),
                expressions.generateFalliblePredicate(table.toRelation().fields()));
    return List.of(
        Step.Write.of(
            Statement.of(
                "INSERT INTO " + table.getQualifiedName() + " " + formatValues(List.of(row)))),
        Step.Write.of(expressions.buildStatement(delete)));
  }

  private Step.Write generateDeleteOperation(Table table) {
    ExpressionGenerator expressions =
        new ExpressionGenerator(choices, schema, features.withoutParameters());
    Statement condition =
        expressions.buildStatement(
            generateCondition(table, table.toRelation().fields(), expressions));
    boolean isOverwrite = choices.drawBoolean(50);
    ObjectNode operation =
        Step.Write.createTableOperation(
                isOverwrite ? "overwrite" : "delete", table.getQualifiedName())
            .put("where", condition.sql());
    List<Statement> delete =
        List.of(
            condition.mapText(sql -> "DELETE FROM " + table.getQualifiedName() + " WHERE " + sql));
    return isOverwrite
        ? addRows(table, operation, delete)
        : new Step.Write(List.of(operation), delete);
  }

  /** DuckDB gets one statement for each row, so that the last row of a key wins. */
  private Step.Write addRows(Table table, ObjectNode operation, List<Statement> earlierStatements) {
    List<Statement> statements = new ArrayList<>(earlierStatements);
    ArrayNode jsonRows = operation.putArray("rows");
    for (List<Value> drawnRow : generateDistinctRows(table, List.of())) {
      List<Value> row = drawnRow.stream().map(this::replaceInfiniteDate).toList();
      ObjectNode jsonRow = jsonRows.addObject();
      for (int index = 0; index < row.size(); index++) {
        if (index == 0 || row.get(index).text() != null || choices.drawBoolean(50)) {
          jsonRow.set(table.columns().get(index).name().replace("\"", ""), row.get(index).toJson());
        }
      }
      statements.add(
          Statement.of(
              "INSERT %sINTO %s %s"
                  .formatted(
                      table.hasKey() ? "OR REPLACE " : "",
                      table.getQualifiedName(),
                      formatValues(List.of(row)))));
    }
    return new Step.Write(List.of(operation), statements);
  }

  private String generateDelete(Table table, ExpressionGenerator expressions) {
    if (!table.isLarge() && choices.drawBoolean(12)) {
      Relation target = table.toRelation().withAlias(TARGET_ALIAS);
      Relation source =
          choices.pickOne(schema.listSmallRelations()).withAlias(expressions.createAlias());
      return "DELETE FROM %s USING %s WHERE %s AND %s"
          .formatted(
              target.sql(),
              source.sql(),
              expressions.generateJoinCondition(target.fields(), source.fields(), 100),
              expressions.generatePredicate(source.fields(), 0));
    }
    Relation target = pickTarget(table);
    return "DELETE FROM "
        + target.sql()
        + " WHERE "
        + generateCondition(table, target.fields(), expressions);
  }

  private String generateUpdate(Table table, ExpressionGenerator expressions) {
    Relation target = pickTarget(table);
    return "UPDATE %s SET %s WHERE %s"
        .formatted(
            target.sql(),
            generateAssignments(table, target.fields(), expressions),
            generateCondition(table, target.fields(), expressions));
  }

  private String generateInsertSelect(Table table, ExpressionGenerator expressions) {
    Relation select = new QueryGenerator(choices, schema, expressions).generateSelect(0, false);
    return "INSERT INTO %s SELECT %s FROM (%s ORDER BY ALL LIMIT %d)"
        .formatted(
            table.getQualifiedName(),
            table.columns().stream()
                .map(column -> generateColumnValue(column, select.fields(), expressions))
                .collect(Collectors.joining(", ")),
            select.sql(),
            table.hasKey() ? 1 : 6);
  }

  private String generateMerge(Table table, ExpressionGenerator expressions) {
    List<String> key = table.hasKey() ? table.primaryKey() : List.of(DdlGenerator.JOIN_COLUMN);
    List<Field> sourceFields =
        table.columns().stream()
            .map(
                column ->
                    Field.createDerived(column.name(), column.type().getFamily())
                        .withQualifier("s"))
            .toList();
    Relation target = table.toRelation().withAlias(TARGET_ALIAS);
    Field field = choices.pickOne(target.fields());
    return "MERGE INTO %s USING (%s) AS s(%s) ON %s%s WHEN MATCHED THEN UPDATE SET %s WHEN NOT MATCHED THEN INSERT"
        .formatted(
            target.sql(),
            formatValues(generateDistinctRows(table, key)),
            String.join(", ", table.listColumnNames()),
            key.stream()
                .map(name -> TARGET_ALIAS + "." + name + " = s." + name)
                .collect(Collectors.joining(" AND ")),
            choices.drawBoolean(40)
                ? " WHEN MATCHED AND "
                    + expressions.generateComparison(field.sql(), field.family())
                    + " THEN DELETE"
                : "",
            generateAssignments(
                table,
                Stream.concat(sourceFields.stream(), target.fields().stream()).toList(),
                expressions));
  }

  /** On a large table the condition has a key range, so that the table stays large. */
  private String generateCondition(
      Table table, List<Field> scope, ExpressionGenerator expressions) {
    String predicate = expressions.generatePredicate(scope, choices.drawInt(0, 1));
    if (!table.isLarge()) {
      return predicate;
    }
    int minKey = choices.pickOne(List.of(0, 30_000, 61_000, 122_000));
    return "%s AND %s BETWEEN %d AND %d"
        .formatted(
            predicate,
            DdlGenerator.JOIN_COLUMN,
            minKey,
            minKey + choices.pickOne(List.of(5, 1_000, 20_000)));
  }

  private Relation pickTarget(Table table) {
    return choices.drawBoolean(30)
        ? table.toRelation().withAlias(TARGET_ALIAS)
        : table.toRelation();
  }

  private String generateAssignments(
      Table table, List<Field> scope, ExpressionGenerator expressions) {
    return choices.pickSome(table.listNonKeyColumns(), 1, 2).stream()
        .map(column -> column.name() + " = " + generateColumnValue(column, scope, expressions))
        .collect(Collectors.joining(", "));
  }

  private String generateColumnValue(
      Table.Column column, List<Field> scope, ExpressionGenerator expressions) {
    TypeFamily family = column.type().getFamily();
    String sql = expressions.generateExpression(family, scope, choices.drawInt(0, 1));
    return switch (family) {
      // abs() stores no zero with an undefined sign, and no large negative term of a later sum.
      case FLOAT -> "TRY_CAST(abs(" + sql + ") AS " + column.type().getSql() + ")";
      case INTEGER, DECIMAL -> "TRY_CAST(" + sql + " AS " + column.type().getSql() + ")";
      default -> sql;
    };
  }

  /** Returns rows that differ in the columns of {@code key}. If that is empty, rows may repeat. */
  private List<List<Value>> generateDistinctRows(Table table, List<String> key) {
    List<List<Value>> rows =
        new ArrayList<>(
            choices.generateList(
                1,
                choices.pickOne(List.of(1, 3, 7)),
                () -> table.columns().stream().map(this::drawValue).toList()));
    if (choices.drawBoolean(15)) {
      rows.add(rows.getFirst());
    }
    Set<List<Value>> seenKeys = new HashSet<>();
    rows.removeIf(
        row ->
            !key.isEmpty()
                && !seenKeys.add(
                    key.stream()
                        .map(name -> row.get(table.listColumnNames().indexOf(name)))
                        .toList()));
    return rows;
  }

  /** Infinite dates are written with SQL only, because not every build accepts them in rows. */
  private Value replaceInfiniteDate(Value value) {
    return String.valueOf(value.text()).endsWith("infinity")
        ? replaceInfiniteDate(value.type().drawValue(choices, 0))
        : value;
  }

  private Value drawValue(Table.Column column) {
    return column.type().drawValue(choices, column.isRequired() ? 0 : 12);
  }

  private static String formatValues(List<List<Value>> rows) {
    return rows.stream()
        .map(
            row ->
                row.stream()
                    .map(DmlGenerator::formatValue)
                    .collect(Collectors.joining(", ", "(", ")")))
        .collect(Collectors.joining(", ", "VALUES ", ""));
  }

  private static String formatValue(Value value) {
    TypeFamily family = value.type().getFamily();
    return value.text() != null
            && (family == TypeFamily.INTEGER
                || family == TypeFamily.TEXT
                || family == TypeFamily.BOOLEAN)
        ? value.toLiteral()
        : value.toTypedSql();
  }
}
