package dev.lockstep.query.rewrite;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.executor.plan.Planner;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.sql.lexer.Token;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the types and casts that DuckDB's binder gives a statement. */
public final class SerializedPlans {
  /** DuckDB limits the depth of a statement, and its plan has several levels for each of those. */
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
              .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(2_500).build())
              .build());

  private SerializedPlans() {}

  /** Returns the unoptimized plans of {@link JsonProbe}, or none if DuckDB reports an error. */
  public static JsonNode readPlans(Execution execution, List<Token> statement) {
    List<Token> tokens = RecursionKeys.removeKeys(statement).remainingTokens();
    JsonNode plans = serializeProbe(execution, tokens);
    if (!plans.isEmpty()) {
      return plans;
    }
    // An outer join with a subquery in its condition can lack a valid unoptimized plan. An inner
    // join has the same comparisons.
    List<Token> innerTokens =
        IntStream.range(0, tokens.size())
            .filter(index -> !isOuterJoin(tokens, index))
            .mapToObj(tokens::get)
            .toList();
    return innerTokens.size() < tokens.size() ? serializeProbe(execution, innerTokens) : plans;
  }

  private static boolean isOuterJoin(List<Token> tokens, int index) {
    return index + 1 < tokens.size()
        && tokens.get(index + 1).matches("JOIN")
        && Stream.of("LEFT", "RIGHT", "FULL").anyMatch(tokens.get(index)::matches);
  }

  private static JsonNode serializeProbe(Execution execution, List<Token> tokens) {
    RowBatch result =
        execution.queryAll(
            "SELECT json_serialize_plan(%s, optimize := false, skip_default := true) AS plan"
                .formatted(SqlLiterals.quote(JsonProbe.renderProbe(tokens))));
    try {
      return MAPPER
          .readTree(Planner.normalizeNans(String.valueOf(result.getScalar())))
          .path("plans");
    } catch (JsonProcessingException e) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED, "the statement is nested too deeply", e);
    }
  }

  /** A statement that still has parameters is only being described, and has no plan. */
  public static boolean hasParameter(List<Token> tokens) {
    return tokens.stream().anyMatch(token -> token.kind() == Token.Kind.PARAMETER);
  }

  /** Returns {@code root} and all objects below it. */
  public static List<JsonNode> listNodes(JsonNode root) {
    return Streams.stream(Traverser.<JsonNode>forTree(node -> node).depthFirstPreOrder(root))
        .filter(JsonNode::isObject)
        .toList();
  }

  public static boolean isImplicitCast(JsonNode node) {
    return getName(node).equals("__cast") && !node.at("/function_data/try_cast").asBoolean();
  }

  public static boolean isExactNumber(JsonNode type) {
    return type.path("id").asText().matches("DECIMAL|.*INT|U?INTEGER|BIGNUM");
  }

  public static int getScale(JsonNode type) {
    return type.at("/type_info/scale").asInt();
  }

  /** Returns the digits before the point that hold any value of the exact number {@code type}. */
  public static int countIntegerDigits(JsonNode type) {
    return switch (type.path("id").asText()) {
      case "DECIMAL" -> type.at("/type_info/width").asInt() - getScale(type);
      case "TINYINT", "UTINYINT" -> 3;
      case "SMALLINT", "USMALLINT" -> 5;
      case "INTEGER", "UINTEGER", "NULL" -> 10;
      case "BIGINT" -> 19;
      case "UBIGINT" -> 20;
      default -> 39;
    };
  }

  public static List<JsonNode> listElementTypes(JsonNode type) {
    JsonNode info = type.path("type_info");
    return info.has("child_type")
        ? List.of(info.path("child_type"))
        : info.path("child_types").valueStream().map(field -> field.path("second")).toList();
  }

  public static JsonNode getType(JsonNode expression) {
    return expression.has("return_type")
        ? expression.path("return_type")
        : expression.at("/value/type");
  }

  /** Returns the name of a function, or else the type of the expression or operator. */
  public static String getName(JsonNode node) {
    JsonNode path = node.path("qname").path("path");
    return path.isEmpty() ? node.path("type").asText() : path.path(path.size() - 1).asText();
  }
}
