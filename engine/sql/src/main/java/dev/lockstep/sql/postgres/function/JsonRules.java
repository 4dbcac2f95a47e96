package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BOOLEAN;
import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.SqlType.JSON;
import static dev.lockstep.sql.postgres.SqlType.JSONB;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.concatenateParts;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.List;
import java.util.stream.IntStream;

/** Operators and functions that read JSON. */
final class JsonRules {
  /** Matches the documents with a number that DuckDB may spell differently, such as 1.50. */
  private static final String RESPELLED_NUMBER =
      "\\.[0-9]+0\\b|[0-9][eE][-+]?[0-9]+\\b|[0-9.]{17}|\\.0000";

  /** Matches the text before the next number outside a string, and that number. */
  private static final String NEXT_NUMBER =
      "((?:\"(?:[^\"\\\\]|\\\\.)*\"|[^\"0-9-])*)([-0-9][-+.0-9eE]*)";

  private JsonRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule("-> ->>", call -> extractValue(call, createStepPath(call)));
    rules.addRule("#> #>>", call -> extractValue(call, createArrayPath(call)));
    rules.addRule(
        "json_extract_path json_extract_path_text jsonb_extract_path jsonb_extract_path_text",
        JsonRules::translateExtractPath);
    rules.addRule(
        "?",
        call ->
            expandTemplate(
                BOOLEAN,
                "list_contains(%s, %s)",
                listMembers(call),
                resolveArgument(call, 1, TEXT)));
    rules.addRule(
        "?| ?&",
        call ->
            expandTemplate(
                BOOLEAN,
                call.name().equals("?|") ? "list_has_any(%s, %s)" : "list_has_all(%s, %s)",
                listMembers(call),
                resolveArgument(call, 1, TEXT.toArrayType())));
    rules.addRule("@> <@", JsonContainment::translateOperator);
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
        JsonRules::translateElements);
    rules.addRule("json_object_keys jsonb_object_keys", JsonRules::translateKeys);
    rules.addRule(
        "json_strip_nulls jsonb_strip_nulls",
        call ->
            expandTemplate(getDocument(call).getType(), "json_strip_nulls(%s)", getDocument(call)));
    rules.addRefusal("json_each jsonb_each json_each_text jsonb_each_text", "call it in FROM");
  }

  private static Expression getDocument(Call call) {
    Expression document = resolveArgument(call, 0, call.name().startsWith("jsonb") ? JSONB : JSON);
    return document.getType().isJson() ? document : castResult(document, JSON);
  }

  private static String requireType(Call call, String type, String template) {
    return failIf(
        "json_type(%1$s) <> '" + type + "'",
        "22023: cannot call " + call.name() + " on a non-" + Ascii.toLowerCase(type),
        template);
  }

  private static Expression extractValue(Call call, Expression step) {
    Expression document = getDocument(call);
    Expression path = step;
    List<Expression> source = document.getElements();
    if (step.findConstant().isPresent() && !source.isEmpty()) {
      // One extraction for a chain of keys, since an intermediate value would respell its numbers.
      path =
          ofString(
              source.getLast().findConstant().orElseThrow() + step.findConstant().orElseThrow());
      document = source.getFirst().withType(document.getType());
    }
    boolean isIndex = call.getArgumentType(1).isInteger();
    if (isIndex && document.getKind() == Kind.JSONB) {
      // PostgreSQL stores a jsonb scalar as an array with one element.
      document =
          expandTemplate(
              JSONB,
              "CASE WHEN json_type(%1$s) IN ('ARRAY', 'OBJECT') THEN %1$s ELSE CAST('[' || %1$s || ']' AS JSON) END",
              document);
    }
    boolean isText = call.name().endsWith(">>") || call.name().endsWith("_text");
    String template = isText ? createTextTemplate(document, "%2$s") : "json_extract(%1$s, %2$s)";
    Expression value =
        expandTemplate(
            isText ? TEXT : document.getType(),
            isIndex ? template : refuseDuplicateKeys(path, template),
            document,
            path);
    return isText || path.findConstant().isEmpty()
        ? value
        : value.withElements(List.of(document, path));
  }

  /** Of duplicate keys, DuckDB reads the first and PostgreSQL the last. */
  private static String refuseDuplicateKeys(Expression path, String template) {
    String condition =
        "list_bool_or(list_transform(list_append(json_keys(%1$s, '$..*'), json_keys(%1$s)), lambda object_keys: len(object_keys) > list_unique(object_keys)))";
    // A text search spares most documents from being parsed again.
    String repeatsKey =
        path.findConstant()
            .filter(pointer -> pointer.matches("[/\\w]+"))
            .map(
                pointer ->
                    Splitter.on('/')
                        .splitToStream(pointer.substring(1))
                        .map(key -> "%1$s LIKE '%%\"" + key + "\"%%\"" + key + "\"%%'")
                        .collect(joining(" OR ")))
            .orElse("true");
    return failIf(
        "CASE WHEN " + repeatsKey + " THEN " + condition + " END",
        "0A000: extraction from a JSON object with duplicate keys is not supported; store each key once",
        template);
  }

  /** DuckDB serializes an extracted value again, whereas PostgreSQL returns the document's text. */
  private static String createTextTemplate(Expression document, String path) {
    String text = "json_extract_string(%1$s, " + path + ")";
    String quotedNumbers =
        "json_extract(regexp_replace('[' || %1$s || ',0]', '"
            + NEXT_NUMBER
            + "', '\\1\"\\2\"', 'g'), 0)";
    String isRespelled =
        document.getKind() == Kind.JSONB
            ? "regexp_matches(" + text + ", '[,:.]')"
            : "NOT contains(CAST(%1$s AS VARCHAR), " + text + ")";
    String number =
        "json_extract_string(if(regexp_matches(%1$s, '"
            + RESPELLED_NUMBER
            + "'), "
            + quotedNumbers
            + ", %1$s), "
            + path
            + ")";
    if (document.getKind() == Kind.JSONB) {
      number =
          failIf(
              "regexp_matches(" + number + ", '[eE]')",
              "0A000: the text of a jsonb number with an exponent is not supported; use the type json",
              number);
    }
    return "CASE WHEN json_type(%1$s, "
        + path
        + ") NOT IN ('DOUBLE', 'ARRAY', 'OBJECT') THEN "
        + text
        + " WHEN json_type(%1$s, "
        + path
        + ") = 'DOUBLE' THEN "
        + number
        + " ELSE "
        + failIf(
            isRespelled,
            "0A000: the text of a nested JSON object or array with whitespace is not supported; extract it with ->",
            text)
        + " END";
  }

  /** Returns a JSON Pointer for a key, and a JSONPath for an index. Neither selects the other. */
  private static Expression createStepPath(Call call) {
    Expression step = resolveArgument(call, 1, TEXT);
    if (step.getType().isInteger()) {
      return expandTemplate(TEXT, "(if(%1$s < 0, '$[#', '$[') || %1$s || ']')", step);
    }
    return step.findConstant()
        .filter(key -> !key.matches("\\d+"))
        .map(key -> ofString(createPointer(key)))
        .orElse(
            expandTemplate(
                TEXT,
                "if(regexp_full_match(%1$s, '[0-9]+'), '$.' || %1$s, "
                    + createPointerTemplate("%1$s")
                    + ")",
                step));
  }

  static String createPointer(String key) {
    return "/" + key.replace("~", "~0").replace("/", "~1");
  }

  private static String createPointerTemplate(String key) {
    return "'/' || replace(replace(" + key + ", '~', '~0'), '/', '~1')";
  }

  private static String createSegmentTemplate(String key) {
    return failIf(
        "regexp_full_match(" + key + ", '-[0-9]+')",
        "0A000: a negative index in a JSON path is not supported; use the operator ->",
        createPointerTemplate(key));
  }

  private static Expression createArrayPath(Call call) {
    return call.getArgument(1)
        .findConstant()
        .filter(text -> text.matches("(?i)(?!.*null)\\{\\w++(?:,\\w++)*+}"))
        .map(text -> ofString("/" + text.substring(1, text.length() - 1).replace(',', '/')))
        .orElse(
            expandTemplate(
                TEXT,
                "CASE WHEN len(%1$s) = 0 THEN '$' WHEN list_count(%1$s) = len(%1$s) THEN array_to_string(list_transform(%1$s, lambda path_key: "
                    + createSegmentTemplate("path_key")
                    + "), '') END",
                resolveArgument(call, 1, TEXT.toArrayType())));
  }

  private static Expression translateExtractPath(Call call) {
    return extractValue(
        call,
        concatenateParts(
            IntStream.range(1, Math.max(2, call.arguments().size()))
                .mapToObj(index -> resolveArgument(call, index, TEXT))
                .map(
                    key ->
                        key.findConstant()
                            .filter(text -> !text.startsWith("-"))
                            .map(text -> ofString(createPointer(text)))
                            .orElse(expandTemplate(TEXT, createSegmentTemplate("%1$s"), key)))
                .toList()));
  }

  /** Returns the keys of an object, the strings of an array, or a string by itself. */
  private static Expression listMembers(Call call) {
    return expandTemplate(
        TEXT.toArrayType(),
        "CASE WHEN json_type(%1$s) <> 'OBJECT' THEN list_transform(list_filter(list_append(json_extract(%1$s, '$[*]'), %1$s), lambda json_member: json_type(json_member) = 'VARCHAR'), lambda json_member: json_extract_string(json_member, '$')) ELSE json_keys(%1$s) END",
        getDocument(call));
  }

  private static Expression translateElements(Call call) {
    Expression document = getDocument(call);
    boolean isText = call.name().endsWith("_text");
    SqlType type = isText ? TEXT : document.getType();
    String elements = "json_extract(%1$s, '$[*]')";
    if (isText) {
      elements =
          "CASE WHEN list_has_any(json_type(%1$s, '$[*]'), ['DOUBLE', 'ARRAY', 'OBJECT']) THEN list_transform(range(CAST(json_array_length(%1$s) AS BIGINT)), lambda element_index: "
              + createTextTemplate(document, "'/' || element_index")
              + ") ELSE json_extract_string(%1$s, '$[*]') END";
    }
    return expandTemplate(
        type,
        "unnest(%s)",
        castResult(
            expandTemplate(type.toArrayType(), requireType(call, "ARRAY", elements), document),
            type.toArrayType()));
  }

  /** A jsonb orders its keys by length, then by bytes. */
  private static Expression translateKeys(Call call) {
    Expression document = getDocument(call);
    String keys =
        document.getKind() == Kind.JSON
            ? "json_keys(%1$s)"
            : "list_transform(list_sort(list_transform(list_distinct(json_keys(%1$s)), lambda json_key: {'size': strlen(json_key), 'text': json_key})), lambda json_key: json_key['text'])";
    return expandTemplate(
        TEXT,
        "unnest(%s)",
        expandTemplate(TEXT.toArrayType(), requireType(call, "OBJECT", keys), document));
  }
}
