package dev.lockstep.query.sql;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.query.duckdb.Execution;
import dev.lockstep.query.duckdb.SqlLiterals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Turns an untrusted boolean expression into a {@link RowPredicate}. */
public final class PredicateCompiler {
  private final Execution execution;
  private final FilterBinder filters;
  private final TableName table;
  private final TableSchema schema;

  public PredicateCompiler(
      Execution execution, FilterBinder filters, TableName table, TableSchema schema) {
    this.execution = execution;
    this.filters = filters;
    this.table = table;
    this.schema = schema;
  }

  /** Returns empty if the expression can give different answers for one row, or binds own names. */
  public Optional<RowPredicate> compile(String text, Arguments arguments) {
    StatementParser.checkText(text);
    JsonNode query = Ast.parse(execution, "SELECT 1 WHERE " + text);
    Allowlist.check(query);
    Allowlist.checkIdentifiers(query);
    if (!isBareFilter(query)) {
      throw Ast.createError(
          "the predicate on %s is not a single expression: %s".formatted(table, text));
    }
    JsonNode expression = query.path("where_clause");
    if (Ast.containsNode(expression, PredicateCompiler::preventsStoring)) {
      return Optional.empty();
    }
    Slots slots = new Slots();
    arguments.checkParameterCount(
        new TemplateCompiler(execution, slots).addParameterSlots(expression));
    String declaredColumns =
        schema.columns().stream()
            .map(
                column ->
                    SqlLiterals.cast("NULL", column.type())
                        + " AS "
                        + Identifiers.quote(column.name()))
            .collect(joining(", "));
    Map<Integer, ColumnType> columnTypes = new HashMap<>();
    JsonNode physical = expression.deepCopy();
    Ast.listNodes(physical).stream()
        .filter(node -> Ast.hasClass(node, "COLUMN_REF"))
        .forEach(node -> renameColumn(node, columnTypes));
    // Binding checks the types, and that readers can evaluate the expression under TRY.
    execution.queryAll(
        "DESCRIBE SELECT 1 FROM (SELECT %s) AS %s WHERE TRY(CAST(%s AS BOOLEAN))"
            .formatted(
                declaredColumns,
                Identifiers.quote(table.name()),
                format(dropDataset(expression), slots, arguments)));
    checkConstants(physical, slots, arguments);
    Condition condition = new ConditionParser(execution, slots).parse(physical);
    Filter filter =
        filters
            .bind(condition, arguments, FilterBinder.Restriction.NONE)
            .toFilter(this::findPhysicalColumn);
    return Optional.of(new RowPredicate(format(physical, slots, arguments), columnTypes, filter));
  }

  /** Under TRY, a constant such as an invalid date would silently match no row. */
  private void checkConstants(JsonNode physical, Slots slots, Arguments arguments) {
    List<String> constants = new ArrayList<>();
    for (JsonNode node : Ast.listNodes(physical)) {
      List<JsonNode> operands =
          Streams.concat(
                  Stream.of("left", "right", "input", "lower", "upper").map(node::path),
                  node.path("children").valueStream())
              .filter(JsonNode::isObject)
              .toList();
      Optional<Column> column =
          operands.stream().flatMap(operand -> findPhysicalColumn(operand).stream()).findFirst();
      if (!Ast.getText(node, "type").startsWith("COMPARE_") || column.isEmpty()) {
        continue;
      }
      for (JsonNode operand : Iterables.filter(operands, ConditionParser::isConstant)) {
        String sql =
            new ConditionParser(execution, slots).formatConstant(operand).render(arguments);
        constants.add(sql.startsWith("'") ? SqlLiterals.cast(sql, column.get().type()) : sql);
      }
    }
    if (!constants.isEmpty()) {
      execution.queryAll("SELECT " + String.join(", ", constants));
    }
  }

  private Optional<Column> findPhysicalColumn(JsonNode node) {
    return ConditionParser.findColumn(node)
        .flatMap(column -> findPhysicalColumn(column.qualifier() + column.name()));
  }

  private Optional<Column> findPhysicalColumn(String name) {
    return schema.columns().stream()
        .filter(column -> column.getPhysicalName().equals(name))
        .findFirst();
  }

  private String format(JsonNode expression, Slots slots, Arguments arguments) {
    return slots.split(Ast.formatExpression(execution, expression)).render(arguments);
  }

  private static boolean isBareFilter(JsonNode query) {
    return Ast.hasType(query, "SELECT_NODE")
        && Ast.getText(query, "aggregate_handling").equals("STANDARD_HANDLING")
        && Stream.of("modifiers", "group_sets", "having", "qualify", "sample")
            .allMatch(field -> query.path(field).isEmpty());
  }

  private static boolean preventsStoring(JsonNode node) {
    return Functions.isVolatile(node)
        || Set.of("SUBQUERY", "LAMBDA", "STAR", "POSITIONAL_REFERENCE")
            .contains(Ast.getText(node, "class"))
        || node.path("qualified_name").path("path").size() > 1;
  }

  private JsonNode dropDataset(JsonNode expression) {
    for (JsonNode node : Ast.listNodes(expression)) {
      if (node.path("column_names") instanceof ArrayNode path
          && countQualifiers(Ast.getTexts(path)) == 2) {
        path.remove(0);
      }
    }
    return expression;
  }

  private int countQualifiers(List<String> path) {
    if (path.size() > 2 && table.equals(new TableName(path.get(0), path.get(1)))) {
      return 2;
    }
    return path.size() > 1
            && Ascii.equalsIgnoreCase(path.getFirst(), table.name())
            && schema.findColumn(path.get(1)).isPresent()
        ? 1
        : 0;
  }

  /** Names after that of the column select fields of a JSON value, and stay as they are. */
  private void renameColumn(ObjectNode reference, Map<Integer, ColumnType> columnTypes) {
    List<String> path = Ast.getTexts(reference.path("column_names"));
    int index = countQualifiers(path);
    Column column =
        schema
            .findColumn(path.get(index))
            .orElseThrow(
                () ->
                    Ast.createError(
                        "table %s has no column '%s'".formatted(table, String.join(".", path))));
    columnTypes.put(column.id(), column.type());
    path.subList(index + 1, path.size())
        .forEach(reference.putArray("column_names").add(column.getPhysicalName())::add);
  }
}
