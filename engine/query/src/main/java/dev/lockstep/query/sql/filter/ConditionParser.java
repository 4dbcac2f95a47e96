package dev.lockstep.query.sql.filter;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.sql.filter.Condition.ColumnName;
import dev.lockstep.query.sql.filter.Condition.Conversion;
import dev.lockstep.query.sql.filter.Condition.Operator;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Functions;
import dev.lockstep.query.sql.template.Fragment;
import dev.lockstep.query.sql.template.Slots;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Translates a boolean expression to a {@link Condition}. What it cannot translate is left out. */
public final class ConditionParser {
  /** Bounds the DuckDB calls that compiling and running one statement spends on pruning. */
  private static final int MAX_COMPUTED_CONSTANTS = 64;

  private static final int MAX_IN_LIST_SIZE = 10_000;
  private static final Set<String> CONSTANT_CLASSES =
      Set.of("", "CAST", "CONSTANT", "FUNCTION", "OPERATOR", "PARAMETER", "TYPE");
  private static final Map<String, TypeKind> TIME_KINDS_BY_NAME =
      Map.of(
          "date", TypeKind.DATE,
          "timestamp", TypeKind.TIMESTAMP,
          "timestamptz", TypeKind.TIMESTAMPTZ,
          "timestamp with time zone", TypeKind.TIMESTAMPTZ);

  private final Execution execution;
  private final Slots slots;
  private int computedConstantCount;

  public ConditionParser(Execution execution, Slots slots) {
    this.execution = execution;
    this.slots = slots;
  }

  Condition parse(JsonNode expression) {
    List<JsonNode> children = expression.path("children").valueStream().toList();
    return switch (Ast.getText(expression, "type")) {
      case "CONJUNCTION_AND" -> new Condition.And(children.stream().map(this::parse).toList());
      case "CONJUNCTION_OR" -> new Condition.Or(children.stream().map(this::parse).toList());
      case "COMPARE_EQUAL" -> parseBinary(expression, Operator.IN, Operator.IN);
      case "COMPARE_LESSTHAN" -> parseBinary(expression, Operator.LESS, Operator.GREATER);
      case "COMPARE_GREATERTHAN" -> parseBinary(expression, Operator.GREATER, Operator.LESS);
      case "COMPARE_LESSTHANOREQUALTO" ->
          parseBinary(expression, Operator.LESS_OR_EQUAL, Operator.GREATER_OR_EQUAL);
      case "COMPARE_GREATERTHANOREQUALTO" ->
          parseBinary(expression, Operator.GREATER_OR_EQUAL, Operator.LESS_OR_EQUAL);
      case "COMPARE_BETWEEN" ->
          parseComparison(
              expression.path("input"),
              Operator.BETWEEN,
              List.of(expression.path("lower"), expression.path("upper")));
      case "COMPARE_IN" ->
          parseComparison(children.getFirst(), Operator.IN, children.subList(1, children.size()));
      case "OPERATOR_IS_NULL" -> parseComparison(children.getFirst(), Operator.IS_NULL, List.of());
      case "OPERATOR_IS_NOT_NULL" ->
          parseComparison(children.getFirst(), Operator.IS_NOT_NULL, List.of());
      default -> Condition.all();
    };
  }

  private Condition parseBinary(JsonNode comparison, Operator operator, Operator flipped) {
    JsonNode left = comparison.path("left");
    JsonNode right = comparison.path("right");
    return isConstant(right)
        ? parseComparison(left, operator, List.of(right))
        : parseComparison(right, flipped, List.of(left));
  }

  private Condition parseComparison(JsonNode input, Operator operator, List<JsonNode> operands) {
    List<Conversion> conversions = new ArrayList<>();
    Optional<ColumnName> column = findColumn(removeYear(input, conversions));
    if (column.isEmpty()
        || operands.size() > MAX_IN_LIST_SIZE
        || !operands.stream().allMatch(ConditionParser::isConstant)) {
      return Condition.all();
    }
    List<Fragment> constants = new ArrayList<>();
    for (JsonNode operand : operands) {
      if (formatSimpleConstant(operand).isEmpty()
          && ++computedConstantCount > MAX_COMPUTED_CONSTANTS) {
        return Condition.all();
      }
      constants.add(formatConstant(operand));
    }
    return new Condition.Comparison(column.get(), conversions, operator, constants);
  }

  /** Like {@link #removeConversions}, for an {@code expression} that may also extract the year. */
  private JsonNode removeYear(JsonNode expression, List<Conversion> conversions) {
    String function = Ast.getFunctionName(expression);
    int argumentCount = expression.path("arguments").size();
    boolean isYear =
        (function.equals("year") && argumentCount == 1)
            || (Set.of("date_part", "datepart").contains(function)
                && argumentCount == 2
                && formatSimpleConstant(getArgument(expression, 0))
                    .filter("'year'"::equalsIgnoreCase)
                    .isPresent());
    if (!isYear) {
      return removeConversions(expression, conversions);
    }
    conversions.add(new Conversion.Year());
    return removeConversions(getArgument(expression, argumentCount - 1), conversions);
  }

  /** Returns the innermost operand, and adds the conversions around it to {@code conversions}. */
  private JsonNode removeConversions(JsonNode expression, List<Conversion> conversions) {
    JsonNode type = expression.path("type_expr");
    TypeKind kind = TIME_KINDS_BY_NAME.get(Identifiers.normalize(Ast.getText(type, "type_name")));
    if (kind != null && type.path("children").isEmpty()) {
      conversions.addFirst(new Conversion.Cast(kind));
      return removeConversions(expression.path("child"), conversions);
    }
    String function = Ast.getFunctionName(expression);
    if (function.equals("time_bucket")
        && expression.path("arguments").size() == 2
        && isConstant(getArgument(expression, 0))
        && ++computedConstantCount <= MAX_COMPUTED_CONSTANTS) {
      conversions.addFirst(new Conversion.Bucket(formatConstant(getArgument(expression, 0))));
      return removeConversions(getArgument(expression, 1), conversions);
    }
    Optional<String> option = formatSimpleConstant(getArgument(expression, 0));
    if (!Set.of("date_trunc", "datetrunc", "timezone").contains(function)
        || option.isEmpty()
        || expression.path("arguments").size() != 2) {
      return expression;
    }
    Fragment text = slots.split(option.get());
    conversions.addFirst(
        function.equals("timezone")
            ? new Conversion.ZoneChange(text)
            : new Conversion.Truncation(text));
    return removeConversions(getArgument(expression, 1), conversions);
  }

  private static JsonNode getArgument(JsonNode call, int index) {
    return call.path("arguments").path(index).path("expression");
  }

  static Optional<ColumnName> findColumn(JsonNode expression) {
    List<String> path =
        Lists.transform(Ast.getTexts(expression.path("column_names")), Identifiers::normalize);
    return !Ast.hasClass(expression, "COLUMN_REF") || path.size() > 2 || isSlot(expression)
        ? Optional.empty()
        : Optional.of(new ColumnName(path.size() == 2 ? path.getFirst() : "", path.getLast()));
  }

  private static boolean isSlot(JsonNode node) {
    return node.path("column_names").path(0).asText("").startsWith(ErrorTranslator.INTERNAL_PREFIX);
  }

  static boolean isConstant(JsonNode expression) {
    return isConstant(expression, Set.of());
  }

  /** Also accepts the expression classes {@code otherClasses}. */
  public static boolean isConstant(JsonNode expression, Set<String> otherClasses) {
    // A qualified function call may be a method call on a column, as in name.lower().
    return Ast.listNodes(expression).stream()
        .allMatch(
            node ->
                isSlot(node)
                    || otherClasses.contains(Ast.getText(node, "class"))
                    || (CONSTANT_CLASSES.contains(Ast.getText(node, "class"))
                        && !Functions.isVolatile(node)
                        && node.path("qualified_name").path("path").size() <= 1));
  }

  Fragment formatConstant(JsonNode constant) {
    Optional<String> simple = formatSimpleConstant(constant);
    return slots.split(
        simple.isPresent() ? simple.get() : Ast.formatExpression(execution, constant));
  }

  private static Optional<String> formatSimpleConstant(JsonNode constant) {
    String text = Ast.getText(constant.path("literal"), "text");
    return switch (Ast.getText(constant.path("literal"), "kind")) {
      case "INTEGER", "NUMERIC" -> Optional.of(text);
      case "STRING" -> Optional.of(SqlLiterals.quote(text));
      default ->
          Optional.of("$" + Ast.getText(constant, "identifier"))
              .filter(_ -> Ast.hasClass(constant, "PARAMETER"));
    };
  }
}
