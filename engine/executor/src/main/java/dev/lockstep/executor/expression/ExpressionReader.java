package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.Expression.Parameter;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads the bound expressions of DuckDB's serialized plan. */
public final class ExpressionReader {
  private static final Map<String, String> OPERATOR_NAMES =
      Map.ofEntries(
          Map.entry("CONJUNCTION_AND", "and"),
          Map.entry("CONJUNCTION_OR", "or"),
          Map.entry("OPERATOR_NOT", "not"),
          Map.entry("OPERATOR_IS_NULL", "is_null"),
          Map.entry("OPERATOR_IS_NOT_NULL", "is_not_null"),
          Map.entry("OPERATOR_COALESCE", "coalesce"),
          Map.entry("COMPARE_IN", "in"),
          Map.entry("COMPARE_EQUAL", "="),
          Map.entry("COMPARE_NOTEQUAL", "!="),
          Map.entry("COMPARE_LESSTHAN", "<"),
          Map.entry("COMPARE_LESSTHANOREQUALTO", "<="),
          Map.entry("COMPARE_GREATERTHAN", ">"),
          Map.entry("COMPARE_GREATERTHANOREQUALTO", ">="),
          Map.entry("COMPARE_DISTINCT_FROM", "is_distinct"),
          Map.entry("COMPARE_NOT_DISTINCT_FROM", "is_not_distinct"));

  private ExpressionReader() {}

  /** Returns {@code node} with its constants folded, or throws {@link UnsupportedPlanException}. */
  public static Expression read(JsonNode node) {
    if (NestedComparisons.hasNestedOperand(node)) {
      return NestedComparisons.readComparison(node);
    }
    String type = node.path("type").asText();
    return switch (type) {
      case "BOUND_REF" -> new ColumnRef(node.path("index").asInt(), readType(node));
      case "VALUE_CONSTANT" -> readConstant(node.path("value"));
      case "VALUE_PARAMETER" -> {
        checkSupported(
            !readType(node).isNested(), "type " + node.path("return_type").path("id").asText());
        yield new Parameter(Integer.parseInt(node.path("identifier").asText()) - 1, readType(node));
      }
      case "BOUND_FUNCTION" -> readFunction(node);
      case "OPERATOR_CAST" ->
          createCall(
              node.path("function_data").path("try_cast").asBoolean() ? "try_cast" : "cast",
              readChildren(node),
              readType(node));
      // An error runs the statement in DuckDB, which then applies TRY.
      case "OPERATOR_TRY" -> read(node.path("children").path(0));
      case "COMPARE_NOT_IN" ->
          createCall(
              "not",
              List.of(createCall("in", readChildren(node), ValueType.BOOLEAN)),
              ValueType.BOOLEAN);
      case "CONJUNCTION_AND", "CONJUNCTION_OR" ->
          createCall(getOperatorName(type), readChildren(node), ValueType.BOOLEAN);
      case "COMPARE_BETWEEN" -> readBetween(node);
      case "CASE_EXPR" -> readCase(node, ExpressionReader::read);
      default -> createCall(getOperatorName(type), readChildren(node), readType(node));
    };
  }

  public static String getFunctionName(JsonNode node) {
    JsonNode path = node.path("qname").path("path");
    return Ascii.toLowerCase(path.path(path.size() - 1).asText());
  }

  private static Expression readFunction(JsonNode node) {
    String name = getFunctionName(node);
    JsonNode children = node.path("children");
    if (name.equals("array_extract") && getFunctionName(children.path(0)).equals("string_split")) {
      List<Expression> arguments = new ArrayList<>(readChildren(children.path(0)));
      arguments.add(read(children.path(1)));
      return createCall(TextFunctions.SPLIT_ELEMENT, arguments, readType(node));
    }

    return createCall(name, readChildren(node), readType(node));
  }

  /** DuckDB expands BETWEEN itself only if its operand is a column. */
  private static Expression readBetween(JsonNode node) {
    JsonNode bounds = node.path("function_data");
    checkSupported(
        bounds.path("lower_inclusive").asBoolean() && bounds.path("upper_inclusive").asBoolean(),
        "BETWEEN with an exclusive bound");
    List<Expression> operands = readChildren(node);
    return createCall(
        "and",
        List.of(
            createCall(">=", List.of(operands.getFirst(), operands.get(1)), ValueType.BOOLEAN),
            createCall("<=", List.of(operands.getFirst(), operands.get(2)), ValueType.BOOLEAN)),
        ValueType.BOOLEAN);
  }

  private static Expression readCase(JsonNode node, Function<JsonNode, Expression> branchReader) {
    List<Expression> arguments = new ArrayList<>();
    for (JsonNode check : node.path("case_checks")) {
      JsonNode test = check.path("when_expr");
      JsonNode branch = check.path("then_expr");
      Expression condition =
          isError(branch) && test.has("case_checks")
              ? readCase(test, ExpressionReader::readGuardBranch)
              : read(test);
      if (!condition.equals(new Constant(0L, ValueType.BOOLEAN))) {
        arguments.add(condition);
        arguments.add(branchReader.apply(branch));
      }
    }
    arguments.add(read(node.path("else_expr")));
    return createCall(arguments.size() == 1 ? "cast" : "case", arguments, readType(node));
  }

  private static boolean isError(JsonNode node) {
    return node.path("type").asText().equals("OPERATOR_CAST")
        ? isError(node.path("children").path(0))
        : getFunctionName(node).equals("error");
  }

  /**
   * Reads {@code y} of {@code CASE WHEN (CASE WHEN x THEN y END) THEN error(...)}. Few rows satisfy
   * such an {@code x}, so an unsupported {@code y} causes a fallback only once it is evaluated.
   */
  private static Expression readGuardBranch(JsonNode node) {
    try {
      return read(node);
    } catch (UnsupportedPlanException e) {
      return new Call(
          "error", List.of(new Constant(e.getMessage(), ValueType.VARCHAR)), readType(node));
    }
  }

  /** Returns the name of the {@link Call} for an expression type such as {@code COMPARE_EQUAL}. */
  public static String getOperatorName(String type) {
    String name = OPERATOR_NAMES.get(type);
    if (name == null) {
      throw new UnsupportedPlanException("expression " + type);
    }
    return name;
  }

  /** Reads a serialized value. */
  public static Constant readConstant(JsonNode node) {
    return readConstant(node, ValueType.fromJson(node.path("type")));
  }

  static Constant readConstant(JsonNode node, ValueType type) {
    JsonNode value = node.path("value");
    if (node.path("is_null").asBoolean()) {
      return new Constant(null, type);
    }
    checkSupported(!type.isNested(), "type " + node.path("type").path("id").asText());
    checkSupported(
        type.kind() != Kind.BLOB && type.kind() != Kind.UUID, "constant of type " + type);
    return new Constant(
        switch (type.kind()) {
          case BOOLEAN -> Long.valueOf(value.asBoolean() ? 1 : 0);
          case FLOAT -> Double.valueOf((float) Double.parseDouble(value.asText()));
          case DOUBLE -> Double.valueOf(value.asText());
          case VARCHAR, JSON -> value.asText("");
          case INTERVAL ->
              new Interval(
                  value.path("months").asInt(),
                  value.path("days").asInt(),
                  value.path("micros").asLong());
          default ->
              Vector.narrowInteger(
                  value.isObject()
                      ? value
                          .path("upper")
                          .bigIntegerValue()
                          .shiftLeft(Long.SIZE)
                          .add(value.path("lower").bigIntegerValue())
                      : value.bigIntegerValue());
        },
        type);
  }

  static Expression createCall(String name, List<Expression> arguments, ValueType type) {
    if (name.endsWith("cast") && arguments.getFirst().type().equals(type)) {
      return arguments.getFirst();
    }
    if (NestedCalls.isNested(new Call(name, arguments, type))) {
      return NestedCalls.rewriteCall(new Call(name, arguments, type));
    }
    Call call = NumericCalls.rewriteCall(new Call(name, arguments, type));
    if (hasParameter(call)) {
      checkSupported(
          Conditionals.isConditional(name) || Functions.isDefined(name), "function " + name);
      return call;
    }
    Expression folded = Constants.foldCall(call);
    if (folded instanceof Call && !Conditionals.isConditional(name)) {
      var _ = Functions.createKernel(call);
    }
    return folded;
  }

  private static boolean hasParameter(Expression expression) {
    return expression instanceof Parameter
        || (expression instanceof Call call
            && call.arguments().stream().anyMatch(ExpressionReader::hasParameter));
  }

  private static List<Expression> readChildren(JsonNode node) {
    return node.path("children").valueStream().map(ExpressionReader::read).toList();
  }

  private static ValueType readType(JsonNode node) {
    return ValueType.fromJson(node.path("return_type"));
  }
}
