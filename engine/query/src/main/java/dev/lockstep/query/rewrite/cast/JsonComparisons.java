package dev.lockstep.query.rewrite.cast;

import static dev.lockstep.query.rewrite.SerializedPlans.getName;
import static dev.lockstep.query.rewrite.SerializedPlans.getType;
import static dev.lockstep.query.rewrite.SerializedPlans.listElementTypes;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.query.rewrite.RecursionKeys;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.sql.json.JsonFunction;
import dev.lockstep.sql.lexer.Lexer;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Refuses a statement in which DuckDB would round a JSON value or order it as text, so that 50.4
 * equals 50 and exceeds 100.8. Only the binder knows the types, so this inspects the bound plan.
 */
public final class JsonComparisons extends ColumnTracer {
  private static final Pattern JSON_SYNTAX = Pattern.compile("(?i)json|->");
  private static final Pattern ROUNDING_TYPE =
      Pattern.compile("U?(TINY|SMALL|BIG|HUGE)?INT(EGER)?|BIGNUM|DECIMAL|FLOAT");
  private static final Pattern ORDERS_FIRST_ARGUMENT =
      Pattern.compile(
          "[<>]=?|__between|min|max|least|greatest|median|quantile(_disc)?"
              + "|(list|array)_(sort|reverse_sort|grade_up)");
  private static final Pattern ORDERS_SECOND_ARGUMENT =
      Pattern.compile("arg_?(min|max).*|(min|max)_by");

  /** These pass on or store a number that has become JSON, and compare nothing. */
  private static final Pattern ACCEPTS_CONVERTED_NUMBER =
      Pattern.compile(
          "LOGICAL_(PROJECTION|EXPRESSION_GET)|CASE_EXPR|OPERATOR_COALESCE|.*json.*"
              + "|(list|array)_(value|concat)");

  private static final Set<String> EXTRACTIONS =
      Set.of(
          "json_extract",
          "json_extract_path",
          "json_each",
          "json_tree",
          "json_transform",
          "json_transform_strict",
          "from_json",
          "from_json_strict",
          "map_extract",
          "map_extract_value",
          "element_at",
          "map_values",
          "map_entries");
  private static final Set<String> TEXT_EXTRACTIONS =
      Set.of(
          "->>",
          "json_extract_string",
          "json_extract_path_text",
          "json_value",
          JsonFunction.TEXT.getSqlName());

  /** SUMMARIZE reports the least and the greatest text of every column. */
  private final boolean hasSummary;

  private boolean sortsJson;
  private boolean hasExtractedValue;

  private boolean hasTextExtraction;

  private JsonComparisons(boolean hasSummary) {
    this.hasSummary = hasSummary;
  }

  /** Refuses {@code sql}, which has {@code plans}, if it could compare JSON wrongly. */
  static void checkStatement(RewriteContext context, String sql, JsonNode plans) {
    String withStubs = context.renderStubs(sql);
    List<Token> tokens =
        JSON_SYNTAX.matcher(withStubs).find() ? Lexer.tokenize(withStubs) : List.of();
    if ((plans.isEmpty() || !RecursionKeys.removeKeys(tokens).functionNames().isEmpty())
        && hasJsonSyntax(tokens)
        && !SerializedPlans.hasParameter(tokens)
        && context.findError(sql).isEmpty()) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL, "the statement uses syntax that is not supported beside JSON");
    }
    if (SerializedPlans.listNodes(plans).stream()
        .anyMatch(node -> isJson(node) || TEXT_EXTRACTIONS.contains(getName(node)))) {
      new JsonComparisons(tokens.stream().anyMatch(token -> token.matches("SUMMARIZE")))
          .checkPlans(plans);
    }
  }

  static boolean isAccepted(RewriteContext context, String sql, JsonNode plans) {
    try {
      checkStatement(context, sql, plans);
      return true;
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return false;
    }
  }

  public static boolean hasJsonSyntax(List<Token> tokens) {
    String withoutStrings =
        tokens.stream()
            .filter(token -> token.kind() != Token.Kind.STRING)
            .map(Token::text)
            .collect(joining());
    return JSON_SYNTAX.matcher(withoutStrings).find();
  }

  private void checkPlans(JsonNode plans) {
    hasTextExtraction = readsJsonText(plans, ColumnFlags.NONE);
    plans.forEach(this::visitOperator);
    // Sorting whole documents only makes an order repeatable, as in ORDER BY ALL.
    if (sortsJson && hasExtractedValue) {
      throw createOrderError();
    }
  }

  @Override
  boolean hasExternalFlag() {
    return hasTextExtraction;
  }

  @Override
  boolean createsFlag(JsonNode expressions) {
    return readsJsonText(expressions, ColumnFlags.NONE);
  }

  @Override
  void visitCondition(JsonNode condition, JsonNode join, List<ColumnFlags> inputs) {
    if (condition.path("comparison").asText().contains("THAN")
        && returnsJson(condition.path("left"))) {
      throw createOrderError();
    }
    super.visitCondition(condition, join, inputs);
  }

  @Override
  void visitNode(JsonNode node, JsonNode consumer, ColumnFlags scope) {
    String name = getName(node);
    JsonNode arguments = node.path("children");
    if (SerializedPlans.isImplicitCast(node)) {
      checkImplicitCast(node, consumer, scope);
    } else if ((ORDERS_FIRST_ARGUMENT.matcher(name).matches() && returnsJson(arguments.path(0)))
        || (ORDERS_SECOND_ARGUMENT.matcher(name).matches() && returnsJson(arguments.path(1)))) {
      if (!hasSummary || !node.has("aggregate_type")) {
        throw createOrderError();
      }
    } else if (node.has("null_order")) {
      sortsJson |= returnsJson(node.path("expression"));
    } else if (EXTRACTIONS.contains(name)) {
      hasExtractedValue |= !consumer.has("return_type") || returnsJson(consumer);
    }
    boolean isConsumer = node.has("expression_class") || node.has("null_order");
    // The references of a lambda number its parameters and captures, not the operator's input.
    ColumnFlags innerScope =
        arguments.valueStream().anyMatch(argument -> argument.has("lambda_expr"))
            ? ColumnFlags.ofUnknown(scope.hasFlag() || readsJsonText(arguments, scope))
            : scope;
    for (JsonNode child : node) {
      if (child.isContainerNode()) {
        visitNode(child, isConsumer ? node : consumer, innerScope);
      }
    }
  }

  private void checkImplicitCast(JsonNode cast, JsonNode consumer, ColumnFlags scope) {
    JsonNode operand = cast.path("children").path(0);
    JsonNode source = getType(operand);
    JsonNode target = getType(cast);
    if ((isNumber(target, false) && isFlagged(operand, scope))
        || pairsJsonWithNumber(source, target, false)
        || (pairsJsonWithNumber(target, source, true)
            && !ACCEPTS_CONVERTED_NUMBER.matcher(getName(consumer)).matches())) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "a JSON value can be compared only with a DOUBLE or a constant of up to 15 digits; cast it, as in (doc ->> 'key')::FLOAT8, or ::BIGINT for integers such as ids, which FLOAT8 rounds beyond 15 digits");
    }
  }

  /** Returns whether {@code expression} is or holds text that may come from {@code ->>}. */
  @Override
  boolean isFlagged(JsonNode expression, ColumnFlags scope) {
    return containsType(JsonComparisons::isText, getType(expression))
        && readsJsonText(expression, scope);
  }

  private static boolean isText(JsonNode type) {
    return type.path("id").asText().equals("VARCHAR");
  }

  private static boolean readsJsonText(JsonNode node, ColumnFlags scope) {
    return TEXT_EXTRACTIONS.contains(getName(node))
        || (getName(node).equals("BOUND_REF") && scope.isSet(node.path("index").asInt()))
        || node.valueStream().anyMatch(child -> readsJsonText(child, scope));
  }

  /** Returns whether {@code jsonType} has JSON in a position where {@code other} has a number. */
  private static boolean pairsJsonWithNumber(
      JsonNode jsonType, JsonNode other, boolean includesDouble) {
    if (isJson(jsonType)) {
      return isNumber(other, includesDouble);
    }
    List<JsonNode> elements = listElementTypes(jsonType);
    List<JsonNode> otherElements = listElementTypes(other);
    return IntStream.range(0, Math.min(elements.size(), otherElements.size()))
        .anyMatch(i -> pairsJsonWithNumber(elements.get(i), otherElements.get(i), includesDouble));
  }

  private static boolean isNumber(JsonNode type, boolean includesDouble) {
    String id = type.path("id").asText();
    return ROUNDING_TYPE.matcher(id).matches() || (includesDouble && id.equals("DOUBLE"));
  }

  private static boolean isJson(JsonNode type) {
    return type.at("/type_info/alias").asText().equals("JSON");
  }

  public static boolean containsType(Predicate<JsonNode> isMatch, JsonNode type) {
    return isMatch.test(type)
        || listElementTypes(type).stream().anyMatch(element -> containsType(isMatch, element));
  }

  private static boolean returnsJson(JsonNode expression) {
    return containsType(JsonComparisons::isJson, getType(expression));
  }

  private static LockstepException createOrderError() {
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "a JSON value has no order; cast it, as in (doc ->> 'key')::FLOAT8, or use doc ->> 'key' for text");
  }
}
