package dev.lockstep.executor.plan;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ExpressionReader;
import dev.lockstep.executor.expression.NestedCalls;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the expressions of one serialized operator, whose input has {@code types}. */
record InputScope(List<ValueType> types) {
  private static final Set<String> ORDER_INSENSITIVE_FUNCTIONS =
      Set.of("count", "sum", "avg", "min", "max");

  private static final Set<String> COPYING_FUNCTIONS =
      Set.of("count", "any_value", "first", "last", "arg_max", "arg_min", "max_by", "min_by");

  Expression readExpression(JsonNode node) {
    // A mismatch would mean that DuckDB lays out an operator's columns differently.
    return ExpressionReader.read(node)
        .replaceColumns(
            column -> {
              checkSupported(
                  column.index() < types.size() && types.get(column.index()).equals(column.type()),
                  "column reference");
              return column;
            });
  }

  List<Expression> readExpressions(JsonNode array) {
    return array.valueStream().map(this::readExpression).toList();
  }

  /** Reads expressions that are hashed. */
  List<Expression> readKeys(JsonNode array) {
    return Expressions.rewriteAll(readExpressions(array), InputScope::checkKey);
  }

  /** Intervals with different fields can be equal. */
  static Expression checkKey(Expression key) {
    checkSupported(!key.type().isNested(), "nested value as a key");
    checkSupported(
        key.type().kind() != Kind.INTERVAL
            || (key instanceof Expression.Call call && call.name().equals("normalized_interval")),
        "INTERVAL as a key");
    return key;
  }

  List<SortKey> readSortKeys(JsonNode array) {
    List<SortKey> keys = new ArrayList<>();
    for (JsonNode order : array) {
      keys.add(
          new SortKey(
              checkScalar(readExpression(order.path("expression"))),
              readFlag(order.path("type"), "DESCENDING", "ASCENDING"),
              readFlag(order.path("null_order"), "NULLS FIRST", "NULLS LAST")));
    }
    return keys;
  }

  /** Nested values are encoded, so only operators that merely copy them can take them. */
  private static Expression checkScalar(Expression value) {
    checkSupported(!value.type().isNested(), "comparison of nested values");
    return value;
  }

  private static AggregateCall checkNested(AggregateCall call) {
    boolean copiesFirst = !call.distinct() && COPYING_FUNCTIONS.contains(call.name());
    call.arguments().stream().skip(copiesFirst ? 1 : 0).forEach(InputScope::checkScalar);
    checkSupported(
        !call.type().isNested()
            || (copiesFirst && call.type().equals(call.arguments().getFirst().type())),
        "type LIST");
    return call;
  }

  private static boolean readFlag(JsonNode node, String trueText, String falseText) {
    checkSupported(
        node.asText().equals(trueText) || node.asText().equals(falseText),
        "option " + node.asText());
    return node.asText().equals(trueText);
  }

  AggregateCall readAggregate(JsonNode node) {
    checkSupported(node.path("state_export").asText().equals("NONE"), "EXPORT_STATE");
    return readCall(
        node,
        readFlag(node.path("aggregate_type"), "DISTINCT", "NON_DISTINCT"),
        node.path("filter"),
        node.path("order_bys").path("orders"));
  }

  private AggregateCall readCall(
      JsonNode node, boolean distinct, JsonNode filter, JsonNode orders) {
    String name = ExpressionReader.getFunctionName(node).replace("count_star", "count");
    List<Expression> arguments = readExpressions(node.path("children"));
    if (name.equals("count") && !distinct) {
      // The first leaf of a nested value is NULL where that is.
      arguments =
          Expressions.rewriteAll(arguments, value -> NestedCalls.listLeaves(value).getFirst());
    }
    JsonNode data = node.path("function_data");
    Constant option = null;
    if (data.has("separator")) {
      option = new Constant(data.path("separator").asText(), ValueType.VARCHAR);
    } else if (name.equals("approx_quantile")) {
      checkSupported(data.path("quantiles").size() == 1, "aggregate " + name);
      // DuckDB has rounded the fraction to a float.
      String fraction = Float.toString(data.path("quantiles").path(0).floatValue());
      option = new Constant(Double.valueOf(fraction), ValueType.DOUBLE);
    } else if (data.has("quantiles")) {
      checkSupported(
          data.path("quantiles").size() == 1 && data.has("desc") && !data.path("desc").asBoolean(),
          "aggregate " + name);
      option = ExpressionReader.readConstant(data.path("quantiles").path(0));
    }
    return checkNested(
        new AggregateCall(
            name,
            option == null ? arguments : arguments.subList(0, 1),
            ValueType.fromJson(node.path("return_type")),
            distinct,
            filter.isObject() ? readFilter(filter) : null,
            ORDER_INSENSITIVE_FUNCTIONS.contains(name) ? List.of() : readSortKeys(orders),
            option));
  }

  private @Nullable Expression readFilter(JsonNode node) {
    Expression filter = readExpression(node);
    return filter.equals(new Constant(1L, ValueType.BOOLEAN)) ? null : filter;
  }

  WindowCall readWindowCall(JsonNode node) {
    checkSupported(
        node.path("exclude_clause").asText().equals("NO_OTHER"), "EXCLUDE in a window frame");
    PlanReader.checkAbsent(node, "arg_orders", "offset_expr", "default_expr");
    String name = Ascii.toLowerCase(node.path("type").asText()).replace("window_", "");
    AggregateCall function =
        name.equals("aggregate")
            ? readCall(
                node,
                node.path("distinct").asBoolean(),
                node.path("filters"),
                node.path("arg_orders"))
            : new AggregateCall(
                name,
                readExpressions(node.path("children")),
                ValueType.fromJson(node.path("return_type")),
                false,
                null,
                List.of(),
                null);
    boolean ignoresNulls = node.path("ignore_nulls").asBoolean();
    checkSupported(!ignoresNulls || name.endsWith("_value"), "IGNORE NULLS in " + name);
    return new WindowCall(
        checkNested(function), readBound(node, "start"), readBound(node, "end"), ignoresNulls);
  }

  private WindowCall.Bound readBound(JsonNode node, String field) {
    String kind = node.path(field).asText();
    JsonNode value = node.path(field + "_expr");
    return new WindowCall.Bound(
        Enums.getIfPresent(WindowCall.BoundKind.class, kind)
            .toJavaUtil()
            .orElseThrow(() -> new UnsupportedPlanException("window frame " + kind)),
        value.isObject() ? readExpression(value) : new Constant(0L, ValueType.BIGINT));
  }
}
