package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BOOLEAN;
import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.SqlType.JSON;
import static dev.lockstep.sql.postgres.SqlType.JSONB;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.lockstep.sql.json.JsonFunction;
import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Operators and functions that read JSON. A jsonb is a JSON value that has been normalized. */
public final class JsonRules {
  private static final SqlType TEXT_ARRAY = TEXT.toArrayType();

  private JsonRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule("-> ->>", JsonRules::translateStep);
    rules.addRule("#> #>>", call -> extractPath(call, resolveArgument(call, 1, TEXT_ARRAY)));
    rules.addRule(
        "json_extract_path json_extract_path_text jsonb_extract_path jsonb_extract_path_text",
        JsonRules::translateExtractPath);
    rules.addRule(
        "?",
        call ->
            expandTemplate(
                BOOLEAN,
                // DuckDB finds no NULL in an empty list, instead of returning NULL.
                "CASE WHEN %2$s IS NOT NULL THEN list_contains(%1$s, %2$s) END",
                listMembers(call),
                resolveArgument(call, 1, TEXT)));
    rules.addRule(
        "?| ?&",
        call ->
            expandTemplate(
                BOOLEAN,
                call.name().equals("?|") ? "list_has_any(%s, %s)" : "list_has_all(%s, %s)",
                listMembers(call),
                resolveArgument(call, 1, TEXT_ARRAY)));
    rules.addRule("@> <@", JsonRules::translateContainment);
    rules.addRule(
        "jsonb_eq", call -> castResult(combineDocuments(call, JsonFunction.EQUALS, 0), BOOLEAN));
    rules.addRule(
        "||", call -> castResult(combineDocuments(call, JsonFunction.CONCATENATE, 0), JSONB));
    rules.addRule("-", JsonRules::translateDeletion);
    rules.addRule(
        "json_typeof jsonb_typeof",
        call ->
            expandTemplate(
                TEXT,
                "regexp_replace(replace(lower(json_type(%s)), 'varchar', 'string'), 'u?bigint|double', 'number')",
                getDocument(call)));
    rules.addRule(
        "json_array_length jsonb_array_length",
        call ->
            expandTemplate(
                INTEGER,
                requireType(call, "ARRAY", "CAST(json_array_length(%1$s) AS INTEGER)"),
                getDocument(call)));
    rules.addRule(
        "json_array_elements jsonb_array_elements json_array_elements_text jsonb_array_elements_text",
        call -> unnestValues(call, "ARRAY"));
    rules.addRule("json_object_keys jsonb_object_keys", JsonRules::unnestKeys);
    rules.addRule(
        "json_strip_nulls jsonb_strip_nulls",
        call -> convertResult(call, renderCall(JsonFunction.STRIP_NULLS, getDocument(call))));
    rules.addRefusal("json_each jsonb_each json_each_text jsonb_each_text", "call it in FROM");
    rules.addRefusal("jsonb_set jsonb_insert", "use || with jsonb_build_object");
  }

  static Expression renderCall(JsonFunction function, Expression... arguments) {
    return Expression.of(
        Stream.of(arguments)
            .map(Expression::getSql)
            .collect(joining(", ", function.getSqlName() + "(", ")")),
        TEXT);
  }

  /**
   * Casts JSON text to jsonb. The result has that text as its element, for {@link #extractValue}.
   */
  public static Expression normalizeDocument(Expression text) {
    return castResult(renderCall(JsonFunction.NORMALIZE, text), JSONB).withElements(List.of(text));
  }

  private static Expression getDocument(Call call) {
    Expression document = resolveArgument(call, 0, call.name().startsWith("jsonb") ? JSONB : JSON);
    if (call.name().startsWith("jsonb") && document.getKind() == Kind.JSON) {
      return normalizeDocument(document);
    }
    return document.getType().isJson() ? document : castResult(document, JSON);
  }

  private static String requireType(Call call, String type, String template) {
    return failIf(
        "json_type(%1$s) <> '" + type + "'",
        "22023: cannot call " + call.name() + " on a non-" + Ascii.toLowerCase(type),
        template);
  }

  /** Normalizes only the extracted part of a document that is cast to jsonb. */
  private static Expression extractValue(Call call, JsonFunction function, Expression step) {
    Expression document = getDocument(call);
    boolean hasSource = !document.getElements().isEmpty() && !call.context().isGroupKey(document);
    return convertResult(
        call, renderCall(function, hasSource ? document.getElements().getFirst() : document, step));
  }

  /**
   * Converts the JSON {@code text} of a part of the document to the result type of {@code call}.
   */
  private static Expression convertResult(Call call, Expression text) {
    boolean isBinary = getDocument(call).getKind() == Kind.JSONB;
    if (call.name().endsWith(">>") || call.name().endsWith("_text")) {
      if (text.getSql().contains(NumericFunction.RESCALE.getSqlName())) {
        throw DialectException.createUnsupported(
            "text from JSON that is built from a quotient", "round the quotient first");
      }
      return renderCall(
          JsonFunction.TEXT, isBinary ? renderCall(JsonFunction.NORMALIZE, text) : text);
    }
    return isBinary ? normalizeDocument(text) : castResult(text, JSON);
  }

  private static Expression translateStep(Call call) {
    Expression step = resolveArgument(call, 1, TEXT);
    if (!step.getType().isInteger()) {
      return extractValue(call, JsonFunction.FIELD, step);
    }
    Expression document = getDocument(call);
    if (document.getKind() == Kind.JSONB) {
      // PostgreSQL stores a jsonb scalar as an array with one element.
      document =
          expandTemplate(
              TEXT,
              "CASE WHEN left(%1$s, 1) IN ('[', '{') THEN %1$s ELSE '[' || %1$s || ']' END",
              castResult(document, TEXT));
    }
    return convertResult(call, renderCall(JsonFunction.ELEMENT, document, castResult(step, TEXT)));
  }

  private static Expression translateExtractPath(Call call) {
    List<Expression> keys =
        IntStream.range(1, Math.max(2, call.arguments().size()))
            .mapToObj(index -> resolveArgument(call, index, TEXT))
            .toList();
    return extractPath(
        call,
        Expression.of(
                keys.stream().map(Expression::getSql).collect(joining(", ", "[", "]")), TEXT_ARRAY)
            .withElements(keys));
  }

  private static Expression extractPath(Call call, Expression keys) {
    return extractValue(call, JsonFunction.PATH, formatKeys(keys));
  }

  /** Constant keys become a literal, since the Java executor has no lists. */
  private static Expression formatKeys(Expression keys) {
    List<String> words =
        keys.getElements().stream()
            .flatMap(key -> key.findConstant().filter(text -> text.matches("\\w+")).stream())
            .toList();
    return !words.isEmpty() && words.size() == keys.getElements().size()
        ? ofString("[\"" + String.join("\",\"", words) + "\"]")
        : expandTemplate(TEXT, "to_json(%s)", keys);
  }

  private static Expression translateContainment(Call call) {
    int documentIndex = call.name().equals("@>") ? 0 : 1;
    return resolveArgument(call, documentIndex, JSONB).getType().isJson()
        ? castResult(combineDocuments(call, JsonFunction.CONTAINS, documentIndex), BOOLEAN)
        : call.context()
            .format("(%s " + call.name() + " %s)", call.getArgument(0), call.getArgument(1));
  }

  private static Expression combineDocuments(Call call, JsonFunction function, int firstIndex) {
    List<Expression> documents = Templates.resolveArguments(call, JSONB, JSONB);
    if (documents.size() != 2
        || !documents.stream().allMatch(document -> document.getType().isJson())) {
      throw call.createUndefinedError();
    }
    return renderCall(function, documents.get(firstIndex), documents.get(1 - firstIndex));
  }

  private static Expression translateDeletion(Call call) {
    Expression key = resolveArgument(call, 1, TEXT);
    return castResult(
        key.getType().isInteger()
            ? renderCall(JsonFunction.DELETE_ELEMENT, getDocument(call), castResult(key, TEXT))
            : renderCall(
                JsonFunction.DELETE_KEYS,
                getDocument(call),
                formatKeys(
                    key.getKind() == Kind.ARRAY
                        ? key
                        : expandTemplate(
                            TEXT_ARRAY, "CASE WHEN %1$s IS NOT NULL THEN [%1$s] END", key))),
        JSONB);
  }

  /** Returns the keys of an object, the strings of an array, or a string by itself. */
  private static Expression listMembers(Call call) {
    return expandTemplate(
        TEXT_ARRAY,
        "CASE WHEN json_type(%1$s) <> 'OBJECT' THEN list_transform(list_filter(list_append(json_extract(%1$s, '$[*]'), %1$s), lambda json_member: json_type(json_member) = 'VARCHAR'), lambda json_member: json_extract_string(json_member, '$')) ELSE json_keys(%1$s) END",
        getDocument(call));
  }

  /**
   * Returns a row for each value in the first argument, which must have the json_type {@code type}.
   */
  public static Expression unnestValues(Call call, String type) {
    String values = "json_extract_string(" + JsonFunction.VALUES.getSqlName() + "(%1$s), '$[*]')";
    Expression value = convertResult(call, Expression.of("json_member", TEXT));
    return expandTemplate(
        value.getType(),
        "unnest(list_transform(%s, lambda json_member: %s))",
        expandTemplate(TEXT_ARRAY, requireType(call, type, values), getDocument(call)),
        value);
  }

  public static Expression unnestKeys(Call call) {
    return expandTemplate(
        TEXT,
        "unnest(%s)",
        expandTemplate(
            TEXT_ARRAY, requireType(call, "OBJECT", "json_keys(%1$s)"), getDocument(call)));
  }
}
