package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BOOLEAN;
import static dev.lockstep.sql.postgres.SqlType.JSONB;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import java.util.Map;

/** Translates jsonb containment. DuckDB's json_contains also matches at any deeper level. */
final class JsonContainment {
  private static final JsonMapper MAPPER = JsonMapper.builder().build();

  private JsonContainment() {}

  static Expression translateOperator(Call call) {
    int patternIndex = call.name().equals("@>") ? 1 : 0;
    Expression document = resolveArgument(call, 1 - patternIndex, JSONB);
    if (!document.getType().isJson()) {
      return call.context()
          .format("(%s " + call.name() + " %s)", call.getArgument(0), call.getArgument(1));
    }
    if (resolveArgument(call, patternIndex, JSONB).isNull()) {
      return castResult(Expression.NULL, BOOLEAN);
    }
    JsonNode pattern = parsePattern(call.requireConstant(patternIndex, "{}"));
    String condition = createCondition("%1$s", pattern, 0);
    if (pattern.isValueNode()) {
      condition += " OR " + createElementCondition("%1$s", pattern, 0);
    }
    return expandTemplate(
        BOOLEAN,
        "CASE WHEN %1$s IS NOT NULL AND %2$s IS NOT NULL THEN coalesce("
            + condition
            + ", false) END",
        document,
        resolveArgument(call, patternIndex, JSONB));
  }

  private static JsonNode parsePattern(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new DialectException(
          "22P02", "invalid input syntax for type json: " + e.getOriginalMessage());
    }
  }

  private static String createCondition(String value, JsonNode pattern, int depth) {
    if (pattern.isNumber()) {
      String type = pattern.isIntegralNumber() ? "DECIMAL(38,18)" : "DOUBLE";
      return "TRY_CAST(CAST(" + value + " AS VARCHAR) AS " + type + ") = " + pattern;
    }
    if (pattern.isValueNode()) {
      return "json_extract("
          + value
          + ", '$') = json_extract("
          + quoteText(pattern.toString())
          + ", '$')";
    }
    StringBuilder condition =
        new StringBuilder(
            "json_type(" + value + ") = " + (pattern.isArray() ? "'ARRAY'" : "'OBJECT'"));
    if (pattern.isArray()) {
      pattern.forEach(
          element ->
              condition.append(" AND ").append(createElementCondition(value, element, depth)));
    }
    for (Map.Entry<String, JsonNode> member : pattern.properties()) {
      String memberValue =
          "json_extract("
              + value
              + ", "
              + quoteText(JsonRules.createPointer(member.getKey()))
              + ")";
      condition.append(" AND ").append(createCondition(memberValue, member.getValue(), depth));
    }
    return condition.toString();
  }

  private static String createElementCondition(String array, JsonNode pattern, int depth) {
    String element = "json_element_" + depth;
    return "len(list_filter(json_extract("
        + array
        + ", '$[*]'), lambda "
        + element
        + ": "
        + createCondition(element, pattern, depth + 1)
        + ")) > 0";
  }

  private static String quoteText(String text) {
    return ofString(text).getSql().replace("%", "%%");
  }
}
