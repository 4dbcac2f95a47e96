package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BYTEA;
import static dev.lockstep.sql.postgres.SqlType.DATE;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.SqlType.INTERVAL;
import static dev.lockstep.sql.postgres.SqlType.JSON;
import static dev.lockstep.sql.postgres.SqlType.JSONB;
import static dev.lockstep.sql.postgres.SqlType.REAL;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMP;
import static dev.lockstep.sql.postgres.SqlType.TIMESTAMPTZ;
import static dev.lockstep.sql.postgres.function.Templates.castArgument;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;
import static java.util.stream.Collectors.joining;

import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import java.util.stream.IntStream;

/** Functions and aggregates that construct JSON. */
final class JsonConstructorRules {
  private static final String TOO_MANY_DIGITS =
      "0A000: a numeric with more than 15 digits in JSON is not supported; round it, or cast it to text";

  private JsonConstructorRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule(
        "to_json to_jsonb row_to_json array_to_json", JsonConstructorRules::translateConversion);
    rules.addRule(
        "json_build_array jsonb_build_array",
        call ->
            call.render(
                    "json_array",
                    IntStream.range(0, call.arguments().size())
                        .mapToObj(index -> convertArgument(call, index))
                        .toList())
                .withType(getResultType(call)));
    rules.addRule(
        "json_build_object jsonb_build_object", JsonConstructorRules::translateBuildObject);
    rules.addRule("json_agg jsonb_agg", JsonConstructorRules::translateArrayAggregate);
    rules.addRule(
        "json_object_agg jsonb_object_agg", JsonConstructorRules::translateObjectAggregate);
    rules.addRule("json_object", JsonConstructorRules::translateObject);
  }

  private static SqlType getResultType(Call call) {
    return call.name().contains("jsonb") ? JSONB : JSON;
  }

  private static Expression translateConversion(Call call) {
    if (call.arguments().size() > 1) {
      throw DialectException.createUnsupported("the second argument of " + call.name(), "omit it");
    }
    Expression value = convertArgument(call, 0);
    return expandTemplate(
        getResultType(call), value.getType().isJson() ? "%s" : "to_json(%s)", value);
  }

  private static Expression convertArgument(Call call, int index) {
    return convertValue(call.context(), resolveArgument(call, index, TEXT));
  }

  /** Returns a value that DuckDB serializes as PostgreSQL serializes {@code value}. */
  private static Expression convertValue(Context context, Expression value) {
    return switch (value.getKind()) {
      case TIMESTAMP ->
          expandTemplate(TEXT, "regexp_replace(%s, ' ', 'T')", context.cast(value, TEXT));
      case TIMESTAMPTZ ->
          expandTemplate(
              TEXT,
              "regexp_replace(regexp_replace(%s, ' ', 'T'), '[-+]..$', '\\0:00')",
              context.cast(value, TEXT));
      case DATE, INTERVAL, BYTEA -> context.cast(value, TEXT);
      case REAL, DOUBLE ->
          expandTemplate(
              JSON,
              "if(isfinite(%1$s), CAST(%2$s AS JSON), to_json(%2$s))",
              value,
              context.cast(value, TEXT));
      case NUMERIC ->
          value.getType().isUnscaled() || value.getType().equals(SqlType.STORED_NUMERIC)
              ? convertValue(
                  context,
                  expandTemplate(
                      DOUBLE,
                      failIf("abs(%1$s) >= 1e15", TOO_MANY_DIGITS, "%1$s"),
                      context.cast(value, DOUBLE)))
              : expandTemplate(
                  JSON,
                  failIf(
                      "length(trim(replace(%1$s, '.', ''), '-0')) > if(contains(%1$s, '.'), 15, 18)",
                      TOO_MANY_DIGITS, "CAST(%1$s AS JSON)"),
                  context.cast(value, TEXT));
      case ARRAY -> {
        Expression element =
            convertValue(context, Expression.of("array_element", value.getType().getElementType()));
        yield element.getSql().equals("array_element")
            ? value
            : expandTemplate(
                element.getType().toArrayType(),
                "list_transform(%s, lambda array_element: %s)",
                value,
                element);
      }
      case OTHER ->
          value.getType().engineName().startsWith("STRUCT(") ? convertRow(context, value) : value;
      default -> value;
    };
  }

  private static Expression convertRow(Context context, Expression row) {
    String fields =
        context.describeFields(row.getType()).stream()
            .map(
                field ->
                    ofString(field.name())
                        + ": "
                        + convertValue(
                            context,
                            expandTemplate(
                                field.type(),
                                "struct_extract(%s, %s)",
                                row,
                                ofString(field.name()))))
            .collect(joining(", "));
    return Expression.of(
        "CASE WHEN " + row + " IS NOT NULL THEN to_json({" + fields + "}) END", JSON);
  }

  private static Expression convertKey(Call call, int index) {
    SqlType type = call.getArgumentType(index);
    if (type.isJson() || type.kind() == Kind.ARRAY) {
      throw new DialectException(
          "22023", "key value must be scalar, not array, composite, or json");
    }
    Expression key =
        type.isDateOrTimestamp()
            ? castResult(convertArgument(call, index), TEXT)
            : castArgument(call, index, TEXT);
    return key.findConstant().isPresent()
        ? key
        : expandTemplate(
            TEXT, failIf("%1$s IS NULL", "22023: a JSON object key cannot be null", "%1$s"), key);
  }

  private static Expression translateBuildObject(Call call) {
    if (call.arguments().size() % 2 != 0) {
      throw new DialectException("22023", "argument list must have even number of elements");
    }
    return call.render(
            "json_object",
            IntStream.range(0, call.arguments().size())
                .mapToObj(
                    index ->
                        index % 2 == 0 ? convertKey(call, index) : convertArgument(call, index))
                .toList())
        .withType(getResultType(call));
  }

  private static Expression translateArrayAggregate(Call call) {
    Expression values =
        AggregateRules.sortDistinct(call)
            .render("array_agg", call.getArgument(0))
            .withType(call.getArgumentType(0).toArrayType());
    return expandTemplate(getResultType(call), "to_json(%s)", convertValue(call.context(), values));
  }

  private static Expression translateObjectAggregate(Call call) {
    Expression member =
        expandTemplate(
            TEXT,
            "(to_json(%s) || ':' || coalesce(CAST(to_json(%s) AS VARCHAR), 'null'))",
            convertKey(call, 0),
            convertArgument(call, 1));
    return expandTemplate(
        getResultType(call),
        "CAST('{' || %s || '}' AS JSON)",
        call.render("string_agg", member, ofString(",")));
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
