package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BIGINT;
import static dev.lockstep.sql.postgres.SqlType.BOOLEAN;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.SqlType.JSON;
import static dev.lockstep.sql.postgres.SqlType.JSONB;
import static dev.lockstep.sql.postgres.SqlType.REAL;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMP;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMPTZ;
import static dev.lockstep.sql.postgres.function.Templates.castArgument;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.concatenateParts;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;
import static java.util.stream.Collectors.joining;

import dev.lockstep.sql.json.JsonFunction;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Column;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.RowValues;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Constructs JSON by concatenating text, since DuckDB's constructors respell numbers. */
final class JsonConstructorRules {
  private JsonConstructorRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule(
        "to_json to_jsonb row_to_json array_to_json", JsonConstructorRules::translateConversion);
    rules.addRule(
        "json_build_array jsonb_build_array",
        call ->
            createResult(
                call,
                joinParts(
                    "[",
                    ", ",
                    "]",
                    IntStream.range(0, call.arguments().size())
                        .mapToObj(index -> formatArgument(call, index)))));
    rules.addRule(
        "json_build_object jsonb_build_object", JsonConstructorRules::translateBuildObject);
    rules.addRule("json_agg jsonb_agg", JsonConstructorRules::translateArrayAggregate);
    rules.addRule(
        "json_object_agg jsonb_object_agg",
        call ->
            createResult(
                call,
                expandTemplate(
                    TEXT,
                    "('{ ' || %s || ' }')",
                    call.render("string_agg", formatMember(call, 0), ofString(", ")))));
    rules.addRule("json_object", JsonConstructorRules::translateObject);
  }

  private static Expression createResult(Call call, Expression text) {
    return call.name().contains("jsonb")
        ? JsonRules.normalizeDocument(text)
        : castResult(text, JSON);
  }

  private static Expression joinParts(
      String prefix, String separator, String suffix, Stream<Expression> parts) {
    String items = parts.map(part -> part + " || ").collect(joining(ofString(separator) + " || "));
    return Expression.of("(" + ofString(prefix) + " || " + items + ofString(suffix) + ")", TEXT);
  }

  private static Expression translateConversion(Call call) {
    if (call.arguments().size() > 1) {
      throw DialectException.createUnsupported("the second argument of " + call.name(), "omit it");
    }
    return createResult(call, formatValue(call.context(), resolveArgument(call, 0, TEXT)));
  }

  private static Expression formatArgument(Call call, int index) {
    return formatNullable(call.context(), resolveArgument(call, index, TEXT));
  }

  private static Expression formatNullable(Context context, Expression value) {
    return expandTemplate(TEXT, "coalesce(%s, 'null')", formatValue(context, value));
  }

  /** Returns the JSON text of {@code value}, and NULL for NULL. */
  private static Expression formatValue(Context context, Expression value) {
    return switch (value.getKind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, JSON, JSONB -> context.cast(value, TEXT);
      case NUMERIC -> Numerics.formatDigits(context, value);
      case TIMESTAMP ->
          quoteText(
              expandTemplate(TEXT, "regexp_replace(%s, ' ', 'T')", context.cast(value, TEXT)));
      case TIMESTAMPTZ ->
          quoteText(
              expandTemplate(
                  TEXT,
                  "regexp_replace(regexp_replace(%s, ' ', 'T'), '[-+]..$', '\\0:00')",
                  context.cast(value, TEXT)));
      case REAL, DOUBLE ->
          expandTemplate(
              TEXT, "regexp_replace(%s, '.*[IN].*', '\"\\0\"')", context.cast(value, TEXT));
      case ARRAY -> formatArray(context, value, ",");
      case OTHER ->
          value.isRow() || isStruct(value.getType())
              ? formatRow(context, value)
              : formatEngineValue(context, value);
      default -> quoteText(context.cast(value, TEXT));
    };
  }

  private static Expression quoteText(Expression text) {
    return JsonRules.renderCall(JsonFunction.QUOTE, text);
  }

  /** Formats a value of a type that only DuckDB has. */
  private static Expression formatEngineValue(Context context, Expression value) {
    if (value.isWholeRow()) {
      throw DialectException.createUnsupported(
          "JSON of a row with duplicate or unknown column names", "give each column an alias");
    }
    if (RowValues.mayHoldRow(context, value)) {
      throw DialectException.createUnsupported(
          "JSON of a computed row or of an array of rows without column names", "use json_agg");
    }
    return expandTemplate(TEXT, "CAST(to_json(%s) AS VARCHAR)", value);
  }

  private static boolean isStruct(SqlType type) {
    return type.engineName().startsWith("STRUCT(");
  }

  private static Expression formatArray(Context context, Expression array, String separator) {
    return expandTemplate(
        TEXT,
        "('[' || array_to_string(list_transform(%s, lambda array_element: %s), %s) || ']')",
        array,
        formatNullable(context, Expression.of("array_element", array.getType().getElementType())),
        ofString(separator));
  }

  private static Expression formatRow(Context context, Expression row) {
    Map<String, Expression> fields = new LinkedHashMap<>();
    if (row.isRow()) {
      row.getElements().forEach(field -> fields.put("f" + (fields.size() + 1), field));
    } else {
      for (Column field : context.describeFields(row.getType())) {
        fields.put(
            field.name(),
            expandTemplate(field.type(), "struct_extract(%s, %s)", row, ofString(field.name())));
      }
    }
    Expression text =
        joinParts(
            "{",
            ",",
            "}",
            fields.entrySet().stream()
                .map(
                    field ->
                        concatenateParts(
                            List.of(
                                quoteText(ofString(field.getKey())),
                                ofString(":"),
                                formatNullable(context, field.getValue())))));
    return row.isRow()
        ? text
        : expandTemplate(TEXT, "CASE WHEN %s IS NOT NULL THEN %s END", row, text);
  }

  /** Formats the key at {@code index} and the value after it. */
  private static Expression formatMember(Call call, int index) {
    SqlType type = call.getArgumentType(index);
    if (type.isJson() || type.kind() == Kind.ARRAY) {
      throw new DialectException(
          "22023", "key value must be scalar, not array, composite, or json");
    }
    Expression key =
        type.isDateOrTimestamp()
            ? formatValue(call.context(), call.getArgument(index))
            : quoteText(castArgument(call, index, TEXT));
    if (!call.getArgument(index).isConstant()) {
      key =
          expandTemplate(
              TEXT, failIf("%1$s IS NULL", "22023: a JSON object key cannot be null", "%1$s"), key);
    }
    return concatenateParts(List.of(key, ofString(" : "), formatArgument(call, index + 1)));
  }

  private static Expression translateBuildObject(Call call) {
    if (call.arguments().size() % 2 != 0) {
      throw new DialectException("22023", "argument list must have even number of elements");
    }
    return createResult(
        call,
        joinParts(
            "{",
            ", ",
            "}",
            IntStream.range(0, call.arguments().size() / 2)
                .mapToObj(index -> formatMember(call, 2 * index))));
  }

  private static Expression translateArrayAggregate(Call call) {
    Expression value = resolveArgument(call, 0, TEXT);
    boolean isComposite = value.getKind() == Kind.ARRAY || value.getKind() == Kind.OTHER;
    if (value.getType().equals(SqlType.OPAQUE)) {
      value = castResult(formatValue(call.context(), value), JSON);
    }
    Expression values =
        AggregateRules.sortDistinct(call)
            .render("array_agg", value)
            .withType(value.getType().toArrayType());
    return createResult(call, formatArray(call.context(), values, isComposite ? ", \n " : ", "));
  }

  /** PostgreSQL's function takes arrays, and DuckDB's alternating keys and values. */
  private static Expression translateObject(Call call) {
    if (!call.arguments().isEmpty()
        && (call.getArgument(0).getKind() == Kind.ARRAY
            || call.getArgument(0)
                .findConstant()
                .filter(text -> text.startsWith("{"))
                .isPresent())) {
      throw DialectException.createUnsupported("json_object of arrays", "use json_build_object");
    }
    return call.render();
  }
}
