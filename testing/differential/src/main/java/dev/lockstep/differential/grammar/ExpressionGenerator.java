package dev.lockstep.differential.grammar;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.lockstep.differential.history.DecimalOperands;
import dev.lockstep.differential.history.Statement;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Generates the scalar expressions and predicates of one statement. */
final class ExpressionGenerator {
  private static final Pattern PLACEHOLDER = Pattern.compile("<([A-Z]+)>");

  private final Choices choices;
  private final Schema schema;
  private final Features features;
  private final StatementBuilder builder = new StatementBuilder();
  private int aliasCount;
  private int groupCount;

  ExpressionGenerator(Choices choices, Schema schema, Features features) {
    this.choices = choices;
    this.schema = schema;
    this.features = features;
  }

  Statement buildStatement(String markedSql) {
    return builder.buildStatement(markedSql);
  }

  String createAlias() {
    return "r" + aliasCount++;
  }

  /** Returns the id for a new group of operands that get a common type. */
  int createGroupId() {
    return groupCount++;
  }

  private static String markOperand(int groupId, TypeFamily family, String sql) {
    return family == TypeFamily.DECIMAL ? DecimalOperands.markOperand(groupId, sql, "") : sql;
  }

  String generateExpression(TypeFamily family, List<Field> scope, int depth) {
    if (depth <= 0) {
      List<Field> fields = scope.stream().filter(field -> field.family() == family).toList();
      return fields.isEmpty() || choices.drawBoolean(5)
          ? drawValue(family).toTypedSql()
          : choices.pickOne(fields).sql();
    }
    int groupId = createGroupId();
    Supplier<String> operand =
        () -> markOperand(groupId, family, generateExpression(family, scope, depth - 1));
    return switch (choices.drawInt(0, 9)) {
      case 0 ->
          "(CASE WHEN %s THEN %s%s END)"
              .formatted(
                  generatePredicate(scope, 0),
                  operand.get(),
                  choices.drawBoolean(60) ? " ELSE " + operand.get() : "");
      case 1 -> {
        String name = choices.pickOne("coalesce", "coalesce", "nullif", "least", "greatest");
        // The result of nullif has the type of its first argument.
        int secondGroupId = name.equals("nullif") ? createGroupId() : groupId;
        yield "%s(%s, %s)"
            .formatted(
                name,
                operand.get(),
                markOperand(secondGroupId, family, drawValue(family).toTypedSql()));
      }
      default ->
          PLACEHOLDER
              .matcher(choices.pickOne(Templates.listInfallible(family)))
              .replaceAll(
                  match ->
                      Matcher.quoteReplacement(
                          expandPlaceholder(requireNonNull(match.group(1)), scope, depth - 1)));
    };
  }

  /** Returns a WHERE clause with a probability of {@code percent}, else the empty string. */
  String generateWhereClause(List<Field> scope, int percent) {
    return choices.drawBoolean(percent)
        ? " WHERE " + generatePredicate(scope, choices.pickOne(List.of(0, 0, 1, 1, 2)))
        : "";
  }

  String generatePredicate(List<Field> scope, int depth) {
    if (choices.drawBoolean(features.falliblePercent())) {
      return generateFalliblePredicate(scope);
    }
    if (choices.drawBoolean(features.subqueryPercent())) {
      return generateSubqueryPredicate(scope);
    }
    Field field = choices.pickOne(scope);
    if (depth <= 0) {
      return generateComparison(field.sql(), field.family());
    }
    Supplier<String> operand = () -> generatePredicate(scope, depth - 1);
    return switch (choices.drawInt(0, 9)) {
      case 0, 1 -> operand.get() + " AND " + operand.get();
      case 2, 3 -> "(" + operand.get() + " OR " + operand.get() + ")";
      case 4 -> "NOT (" + operand.get() + ")";
      case 5 -> generateExpression(TypeFamily.BOOLEAN, scope, depth);
      case 6 -> field.sql() + pickOperator() + generateExpression(field.family(), scope, depth - 1);
      case 7 -> field.sql() + pickOperator() + generateExpression(field.family(), scope, depth);
      default ->
          generateComparison(generateExpression(field.family(), scope, depth), field.family());
    };
  }

  /** Compares {@code operand} with constants, which is the shape that prunes files. */
  String generateComparison(String operand, TypeFamily family) {
    String negation = choices.drawBoolean(25) ? " NOT" : "";
    return operand
        + switch (choices.drawInt(0, 11)) {
          case 0 -> choices.pickOne(" IS NULL", " IS NOT NULL");
          case 1 ->
              negation
                  + " BETWEEN "
                  + generateConstant(family)
                  + " AND "
                  + generateConstant(family);
          case 2, 3 -> negation + " IN " + generateConstantList(family);
          case 4 -> " IS" + negation + " DISTINCT FROM " + generateConstant(family);
          default -> pickOperator() + generateConstant(family);
        };
  }

  /** Compares a column of {@code left} with one of {@code right}, if two have the same family. */
  String generateJoinCondition(List<Field> left, List<Field> right, int equalityPercent) {
    String operator = choices.drawBoolean(equalityPercent) ? " = " : pickOperator();
    List<String> conditions =
        left.stream()
            .flatMap(
                first ->
                    right.stream()
                        .filter(second -> second.family() == first.family())
                        .map(second -> first.sql() + operator + second.sql()))
            .toList();
    return conditions.isEmpty() ? "true" : choices.pickOne(conditions);
  }

  String generateFalliblePredicate(List<Field> scope) {
    Field guardField = choices.pickOne(scope);
    String guard = generateComparison(guardField.sql(), guardField.family());
    List<Field> candidates =
        scope.stream()
            .filter(
                field ->
                    field.baseTable() != null && !Templates.listFallible(field.family()).isEmpty())
            .toList();
    if (candidates.isEmpty()) {
      return guard;
    }
    // Text fails on common values, and the other families only on edge values.
    List<Field> textFields =
        candidates.stream().filter(field -> field.family() == TypeFamily.TEXT).toList();
    Field field =
        choices.pickOne(!textFields.isEmpty() && choices.drawBoolean(60) ? textFields : candidates);
    String fallible =
        builder.addFallibleExpression(
                choices.pickOne(Templates.listFallible(field.family())), field)
            + pickOperator()
            + choices.drawInt(0, 8);
    return switch (choices.drawInt(0, 6)) {
      case 0 -> fallible;
      case 1 -> guard + " AND " + fallible;
      case 2 -> "NOT (" + guard + " AND " + fallible + ")";
      case 3 -> "CASE WHEN " + guard + " THEN " + fallible + " END";
      default -> "(" + guard + " OR " + fallible + ")";
    };
  }

  private String generateSubqueryPredicate(List<Field> scope) {
    Relation inner = choices.pickOne(schema.listSmallRelations()).withAlias(createAlias());
    // An unqualified inner name shadows the outer one.
    List<Field> innerScope =
        inner.fields().stream()
            .map(field -> choices.drawBoolean(50) ? field.withoutQualifier() : field)
            .toList();
    List<Field> outerScope = scope.stream().filter(Field::isQualified).toList();
    String source =
        " FROM "
            + inner.sql()
            + " WHERE "
            + (choices.drawBoolean(40)
                ? generateJoinCondition(innerScope, outerScope, 80)
                : generatePredicate(innerScope, 0));
    Field field = choices.pickOne(scope);
    List<Field> outputs =
        innerScope.stream().filter(output -> output.family() == field.family()).toList();
    if (outputs.isEmpty() || choices.drawBoolean(25)) {
      return choices.pickOne("", "NOT ") + "EXISTS (SELECT 1" + source + ")";
    }
    String output = choices.pickOne(outputs).sql();
    int groupId = createGroupId();
    String left = markOperand(groupId, field.family(), field.sql());
    String right = markOperand(groupId, field.family(), output);
    return switch (choices.drawInt(0, 3)) {
          case 0 -> field.sql() + pickOperator() + "(SELECT max(" + output + ")";
          case 1 -> left + pickOperator() + choices.pickOne("ANY", "ALL") + " (SELECT " + right;
          default -> left + choices.pickOne(" IN", " NOT IN") + " (SELECT " + right;
        }
        + source
        + ")";
  }

  private String expandPlaceholder(String name, List<Field> scope, int depth) {
    return switch (name) {
      case "ZONE" ->
          choices.pickOne("'UTC'", "'Europe/Berlin'", "'America/Los_Angeles'", "'Asia/Kolkata'");
      case "UNIT" -> choices.pickOne("'minute'", "'hour'", "'day'", "'week'", "'month'", "'year'");
      default -> generateExpression(TypeFamily.valueOf(name), scope, depth);
    };
  }

  private String generateConstant(TypeFamily family) {
    Value value = drawValue(family);
    if (family != TypeFamily.BLOB && choices.drawBoolean(features.parameterPercent())) {
      JsonNode json = value.toJson();
      // The API defines a fraction as a DOUBLE, and a string as a string literal.
      return builder.addParameter(
          json,
          json.isDouble()
              ? new Value(ColumnType.DOUBLE, value.text()).toTypedSql()
              : new Value(json.isTextual() ? ColumnType.VARCHAR : value.type(), value.text())
                  .toLiteral());
    }
    return choices.drawBoolean(75) ? value.toLiteral() : value.toTypedSql();
  }

  private String generateConstantList(TypeFamily family) {
    if ((family == TypeFamily.INTEGER || family == TypeFamily.TEXT)
        && choices.drawBoolean(2 * features.parameterPercent())) {
      List<Value> values = choices.generateList(0, 4, () -> drawValue(family));
      return builder.addParameter(
          JsonNodeFactory.instance.arrayNode().addAll(values.stream().map(Value::toJson).toList()),
          values.stream().map(Value::toLiteral).collect(Collectors.joining(", ", "[", "]")));
    }
    return "("
        + String.join(", ", choices.generateList(1, 4, () -> generateConstant(family)))
        + ")";
  }

  private Value drawValue(TypeFamily family) {
    return choices.pickOne(ColumnType.listTypes(family)).drawValue(choices, 3);
  }

  private String pickOperator() {
    return choices.pickOne(" = ", " = ", " = ", " <> ", " < ", " <= ", " > ", " >= ");
  }
}
