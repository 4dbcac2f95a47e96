package dev.lockstep.query.rewrite.cast;

import static dev.lockstep.query.rewrite.SerializedPlans.countIntegerDigits;
import static dev.lockstep.query.rewrite.SerializedPlans.getScale;
import static dev.lockstep.query.rewrite.SerializedPlans.getType;
import static dev.lockstep.query.rewrite.SerializedPlans.isExactNumber;
import static dev.lockstep.query.rewrite.SerializedPlans.listElementTypes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.query.rewrite.StatementDraft;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands.Rule;
import dev.lockstep.sql.lexer.Token;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Widens the casts that lose data where DuckDB gives a value the type of the one before it: in the
 * default of lag and lead, and in the last operand of a union in a WITH RECURSIVE list.
 */
public final class NarrowingCasts implements Rewrite {
  private static final Pattern SYNTAX = Pattern.compile("(?i)RECURSIVE|\"?(lag|lead)\"?");

  /** The decimals that a value needs, as an additional field of its type. */
  private static final String VALUE_SCALE = "value_scale";

  /** The decimals of a second that each type holds. */
  private static final Map<String, Integer> TIME_SCALES =
      Map.of(
          "DATE", -1,
          "TIMESTAMP_S", 0,
          "TIMESTAMP_MS", 3,
          "TIMESTAMP", 6,
          "TIMESTAMP WITH TIME ZONE", 6,
          "TIMESTAMP_NS", 9);

  private static final Pattern MIDNIGHT =
      Pattern.compile("\\d{4}-\\d\\d?-\\d\\d?([ T]00:00(:00(\\.0+)?)?)?");

  @Override
  public void rewriteStatement(StatementDraft statement) {
    JsonNode plans = statement.getPlans();
    if (!(dependsOnValues(plans) || occursIn(plans))
        || statement.listTokens().stream().noneMatch(NarrowingCasts::isSyntax)) {
      return;
    }
    statement.getContext().limitReuse(RewriteContext.Reuse.EQUAL_VALUES);
    statement.getContext().requireDuckDb("default of lag or lead that may need a wider type");
    if (occursIn(plans)) {
      statement.setSql(
          OperandCaster.castOperands(statement, Rule.FIRST, NarrowingCasts::chooseType)
              .orElseThrow(NarrowingCasts::createError));
    }
  }

  private static boolean isSyntax(Token token) {
    return SYNTAX.matcher(token.text()).matches();
  }

  private static boolean occursIn(JsonNode plans) {
    return streamCasts(plans)
        .anyMatch(cast -> losesData(getValueType(cast.at("/children/0")), getType(cast)));
  }

  /** Returns whether other values in the typed slots of a cached plan could lose data. */
  private static boolean dependsOnValues(JsonNode plans) {
    return streamCasts(plans)
        .anyMatch(cast -> losesData(cast.at("/children/0/return_type"), getType(cast)));
  }

  private static Stream<JsonNode> streamCasts(JsonNode plans) {
    return SerializedPlans.listNodes(plans).stream().filter(SerializedPlans::isImplicitCast);
  }

  /** Returns the type of {@code expression}. That of a constant such as 0.0 has its decimals. */
  static JsonNode getValueType(JsonNode expression) {
    JsonNode type = getType(expression);
    if (isMidnight(expression)) {
      return type.<ObjectNode>deepCopy().put(VALUE_SCALE, TIME_SCALES.get("DATE"));
    }
    JsonNode constant =
        SerializedPlans.getName(expression).equals("__cast")
            ? expression.at("/children/0/value")
            : expression.path("value");
    JsonNode value = constant.path("value");
    if (!isNumber(type)
        || !(constant.path("is_null").asBoolean() || value.asText().matches("-?\\d[-+.\\deE]*"))) {
      return type;
    }
    int scale =
        value.isIntegralNumber()
            ? new BigDecimal(value.bigIntegerValue(), getScale(constant.path("type")))
                .stripTrailingZeros()
                .scale()
            : NumericStrings.parseFraction(value.asText()).map(BigDecimal::scale).orElse(0);
    return type.<ObjectNode>deepCopy()
        .put(VALUE_SCALE, isFloat(type) ? scale : Math.min(scale, getScale(type)));
  }

  /** Matches a TIMESTAMP literal at midnight, and a DATE plus or minus a constant of whole days. */
  private static boolean isMidnight(JsonNode expression) {
    if (!getId(getType(expression)).equals("TIMESTAMP")) {
      return false;
    }
    JsonNode first = expression.at("/children/0");
    return switch (SerializedPlans.getName(expression)) {
      case "__cast" -> MIDNIGHT.matcher(first.at("/value/value").asText()).matches();
      case "+", "-" ->
          getId(getType(first)).equals("DATE")
              && getId(expression.at("/children/1/value/type")).equals("INTERVAL")
              && expression.at("/children/1/value/value/micros").asLong() == 0;
      default -> false;
    };
  }

  private static boolean losesData(JsonNode source, JsonNode target) {
    String sourceId = getId(source);
    String targetId = getId(target);
    // A first operand of NULL makes the column an INTEGER.
    if (isNumber(source) && (isExactNumber(target) || targetId.equals("NULL"))) {
      return source.path(VALUE_SCALE).asInt(isFloat(source) ? Integer.MAX_VALUE : getScale(source))
          > getScale(target);
    }
    if (TIME_SCALES.containsKey(sourceId) && TIME_SCALES.containsKey(targetId)) {
      return source.path(VALUE_SCALE).asInt(TIME_SCALES.get(sourceId)) > TIME_SCALES.get(targetId);
    }
    return (sourceId.equals("DOUBLE") && targetId.equals("FLOAT") && !source.has(VALUE_SCALE))
        || Streams.zip(
                listElementTypes(source).stream(),
                listElementTypes(target).stream(),
                NarrowingCasts::losesData)
            .anyMatch(Boolean::booleanValue);
  }

  /** Returns a type that holds both {@code types}, or "" if the first one does. */
  private static String chooseType(List<JsonNode> types) {
    if (types.size() != 2 || !losesData(types.getLast(), types.getFirst())) {
      return "";
    }
    JsonNode source = types.getLast();
    if (isFloat(source)) {
      return "DOUBLE";
    }
    if (isExactNumber(source)) {
      int digitCount = Math.max(countIntegerDigits(source), countIntegerDigits(types.getFirst()));
      return "DECIMAL(%d,%d)"
          .formatted(
              Math.min(ColumnType.MAX_DECIMAL_PRECISION, digitCount + getScale(source)),
              getScale(source));
    }
    if (TIME_SCALES.containsKey(getId(source))) {
      return getId(source);
    }
    throw createError();
  }

  private static LockstepException createError() {
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "the statement would round the default of lag or lead, or the last operand of a UNION in a WITH RECURSIVE list, to the type of the first operand; cast both to one type");
  }

  private static boolean isNumber(JsonNode type) {
    return isExactNumber(type) || isFloat(type);
  }

  private static boolean isFloat(JsonNode type) {
    return getId(type).matches("FLOAT|DOUBLE");
  }

  private static String getId(JsonNode type) {
    return type.path("id").asText();
  }
}
