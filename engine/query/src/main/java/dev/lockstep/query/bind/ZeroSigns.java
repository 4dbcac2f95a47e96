package dev.lockstep.query.bind;

import static dev.lockstep.query.bind.SerializedPlans.getName;
import static dev.lockstep.query.bind.SerializedPlans.getType;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Follows the outer floats of one correlated subquery through a plan. The subquery may read 0.0 for
 * -0.0 or the reverse, so a flagged value is right except for the sign of a zero.
 */
final class ZeroSigns extends ColumnTracer {
  /** These return the same for both zeros. A sum starts at 0.0, to which -0.0 adds no sign. */
  private static final Pattern IGNORES_SIGN =
      Pattern.compile(
          "@|abs|a?cosh?|exp|ln|log.*|sign|f?sum|f?avg|mean|(stddev|var|covar|regr).*|corr");

  private static final Pattern READS_SIGN = Pattern.compile("signbit|hash|atan2|cot|nextafter");
  private static final Pattern DIVISION = Pattern.compile("//?|divide");
  private static final Pattern POWER = Pattern.compile("pow(er)?|\\*\\*|\\^");
  private static final Pattern CHOOSES_FIRST_ARGUMENT =
      Pattern.compile("arg_?(min|max).*|(min|max)_by");
  private static final Pattern FLOAT_TYPE = Pattern.compile("FLOAT|DOUBLE");
  private static final Pattern TEXT_TYPE = Pattern.compile("VARCHAR|BLOB|BIT|VARIANT");

  /** The scans of the outer values, or the column references that have replaced them. */
  private final Set<JsonNode> sources = Collections.newSetFromMap(new IdentityHashMap<>());

  private boolean readsSign;

  private ZeroSigns() {}

  /** Returns whether the result of {@code plans} can show the sign of a key of {@code join}. */
  static boolean showsOuterSign(JsonNode plans, JsonNode join, List<JsonNode> outerKeys) {
    Set<String> names =
        outerKeys.stream()
            .filter(ZeroSigns::returnsFloat)
            .map(key -> key.path("alias").asText())
            .collect(toSet());
    if (names.isEmpty()) {
      return false;
    }
    ZeroSigns signs = new ZeroSigns();
    signs.findSources(join.at("/children/1"), names);
    return plans.valueStream().anyMatch(plan -> signs.visitOperator(plan).hasFlag())
        || signs.readsSign;
  }

  private void findSources(JsonNode subquery, Set<String> keyNames) {
    List<JsonNode> nodes = SerializedPlans.listNodes(subquery);
    Set<Integer> innerCteIndexes =
        nodes.stream()
            .filter(node -> node.has("ctename"))
            .map(node -> node.path("table_index").asInt())
            .collect(toSet());
    nodes.stream()
        .filter(
            node ->
                getName(node).equals("LOGICAL_DELIM_GET")
                    || (node.at("/bound_columns/0").asText().startsWith("__duckdb_delim_scan")
                        && !innerCteIndexes.contains(node.path("cte_index").asInt())))
        .forEach(sources::add);
    // The binder replaces an outer column with an inner one that must equal it, and keeps its name.
    if (sources.isEmpty()) {
      nodes.stream()
          .filter(node -> isColumn(node) && keyNames.contains(node.path("alias").asText()))
          .forEach(sources::add);
    }
  }

  @Override
  ColumnFlags visitOperator(JsonNode operator) {
    return sources.contains(operator)
        ? ColumnFlags.of(
            operator.path("chunk_types").valueStream().map(ZeroSigns::hasFloat).toList())
        : super.visitOperator(operator);
  }

  @Override
  boolean hasExternalFlag() {
    return false;
  }

  @Override
  boolean createsFlag(JsonNode expressions) {
    return SerializedPlans.listNodes(expressions).stream().anyMatch(sources::contains);
  }

  @Override
  boolean isFlagged(JsonNode expression, ColumnFlags scope) {
    if (!returnsFloat(expression)) {
      return false;
    }
    if (isColumn(expression)) {
      // The input of a table function has references without a position.
      return sources.contains(expression)
          || (expression.has("binding")
              ? scope.hasFlag()
              : scope.isSet(expression.path("index").asInt()));
    }
    return !IGNORES_SIGN.matcher(getName(expression)).matches()
        && !isEvenPower(expression)
        && !replacesZero(expression)
        && streamOperands(expression).anyMatch(operand -> isFlagged(operand, scope));
  }

  private static Stream<JsonNode> streamOperands(JsonNode expression) {
    JsonNode arguments = expression.path("children");
    if (CHOOSES_FIRST_ARGUMENT.matcher(getName(expression)).matches()) {
      return Stream.of(arguments.path(0));
    }
    return Stream.of(
            arguments.valueStream(),
            expression.path("case_checks").valueStream().map(check -> check.path("then_expr")),
            Stream.of(expression.path("else_expr"), expression.path("child")))
        .flatMap(operands -> operands);
  }

  @Override
  void visitNode(JsonNode node, JsonNode consumer, ColumnFlags scope) {
    for (JsonNode expression : SerializedPlans.listNodes(node)) {
      readsSign |= expression.has("expression_class") && readsSign(expression, scope);
    }
  }

  private boolean readsSign(JsonNode call, ColumnFlags scope) {
    String name = getName(call);
    JsonNode arguments = call.path("children");
    if (DIVISION.matcher(name).matches()) {
      return isFlagged(arguments.path(1), scope);
    }
    if (POWER.matcher(name).matches()) {
      return isFlagged(arguments.path(0), scope) && findConstant(arguments.path(1)).orElse(-1) < 0;
    }
    return (READS_SIGN.matcher(name).matches()
            || containsType(TEXT_TYPE, getType(call))
            || arguments.valueStream().anyMatch(argument -> argument.has("lambda_expr")))
        && streamOperands(call).anyMatch(operand -> isFlagged(operand, scope));
  }

  private static boolean isEvenPower(JsonNode call) {
    return POWER.matcher(getName(call)).matches()
        && findConstant(call.at("/children/1")).orElse(1) % 2 == 0;
  }

  /**
   * Returns whether {@code expression} returns a constant for zero, as {@code nullif(column, 0)}
   * does.
   */
  private static boolean replacesZero(JsonNode expression) {
    JsonNode test = expression.at("/case_checks/0/when_expr");
    JsonNode column = expression.path("else_expr");
    return expression.path("case_checks").size() == 1
        && SerializedPlans.listNodes(expression.at("/case_checks/0/then_expr")).stream()
            .noneMatch(ZeroSigns::isColumn)
        && test.path("type").asText().equals("COMPARE_EQUAL")
        && getName(column).equals("BOUND_REF")
        && getName(test.at("/children/0")).equals("BOUND_REF")
        && test.at("/children/0/index").asInt() == column.path("index").asInt()
        && findConstant(test.at("/children/1")).orElse(1) == 0;
  }

  private static OptionalDouble findConstant(JsonNode expression) {
    if (getName(expression).equals("__cast")) {
      return findConstant(expression.at("/children/0"));
    }
    JsonNode value = expression.at("/value/value");
    int scale = getType(expression).at("/type_info/scale").asInt();
    return value.isNumber()
        ? OptionalDouble.of(value.asDouble() / Math.pow(10, scale))
        : OptionalDouble.empty();
  }

  private static boolean isColumn(JsonNode node) {
    return node.path("expression_class").asText().matches("BOUND_(COLUMN_)?REF");
  }

  private static boolean returnsFloat(JsonNode expression) {
    return hasFloat(getType(expression));
  }

  private static boolean hasFloat(JsonNode type) {
    return containsType(FLOAT_TYPE, type);
  }

  private static boolean containsType(Pattern ids, JsonNode type) {
    return JsonComparisons.containsType(
        part -> ids.matcher(part.path("id").asText()).matches(), type);
  }
}
