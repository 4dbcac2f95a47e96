package dev.lockstep.sql.postgres.function;

import static dev.lockstep.sql.postgres.Expression.ofString;
import static dev.lockstep.sql.postgres.SqlType.BIGINT;
import static dev.lockstep.sql.postgres.SqlType.BOOLEAN;
import static dev.lockstep.sql.postgres.SqlType.DOUBLE;
import static dev.lockstep.sql.postgres.SqlType.INTEGER;
import static dev.lockstep.sql.postgres.SqlType.INTERVAL;
import static dev.lockstep.sql.postgres.SqlType.REAL;
import static dev.lockstep.sql.postgres.SqlType.TEXT;
import static dev.lockstep.sql.postgres.function.Templates.castArgument;
import static dev.lockstep.sql.postgres.function.Templates.castResult;
import static dev.lockstep.sql.postgres.function.Templates.expandTemplate;
import static dev.lockstep.sql.postgres.function.Templates.failIf;
import static dev.lockstep.sql.postgres.function.Templates.renderResolved;
import static dev.lockstep.sql.postgres.function.Templates.resolveArgument;

import dev.lockstep.sql.numeric.NumericFunction;
import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SortKey;
import dev.lockstep.sql.postgres.SqlType;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OidAliases;
import dev.lockstep.sql.postgres.cast.Scales;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Aggregates and window functions. */
final class AggregateRules {
  private static final int MAX_PERCENTILE_SCALE = 6;

  private AggregateRules() {}

  static void addRules(RuleTable rules) {
    rules.addRule("count row_number rank dense_rank", call -> renderPlain(call).withType(BIGINT));
    rules.addRule("percent_rank cume_dist", call -> renderPlain(call).withType(DOUBLE));
    rules.addEquivalent("bool_and bool_or", BOOLEAN);
    rules.addRule("every", call -> call.render("bool_and", resolveArgument(call, 0, BOOLEAN)));
    rules.addEquivalent("bit_and bit_or bit_xor");
    StatisticRules.addRules(rules);
    rules.addRule("ntile", AggregateRules::translateTile);
    rules.addRule(
        "first_value last_value",
        call ->
            call.arguments().size() == 1
                ? call.context()
                    .selectValue(call.arguments(), values -> call.render(call.name(), values))
                : call.render());
    rules.addRule(
        "min max", call -> call.arguments().size() == 1 ? translateExtreme(call) : call.render());
    rules.addRule("nth_value", AggregateRules::translateNthValue);
    rules.addRule("lag lead", AggregateRules::translateOffset);
    rules.addRule("sum", AggregateRules::translateSum);
    rules.addRule("avg", AggregateRules::translateAverage);
    rules.addRule("array_agg", AggregateRules::translateArrayAggregate);
    rules.addRule("string_agg", AggregateRules::translateStringAggregate);
    rules.addRule("percentile_cont percentile_disc", AggregateRules::translatePercentile);
    rules.addRule(
        "mode",
        call ->
            call.clauses().withinGroup().isEmpty()
                ? call.render()
                : call.render().withType(getSortKey(call).expression().getType()));
  }

  private static SortKey getSortKey(Call call) {
    SortKey key = call.clauses().withinGroup().getFirst();
    if (key.expression().getType().isJson()) {
      throw DialectException.createUnsupported(
          call.name() + " of JSON values", "order by the text that ->> extracts");
    }
    return key;
  }

  private static Expression translateArrayAggregate(Call call) {
    if (call.getArgument(0).getKind() == Kind.ARRAY) {
      throw DialectException.createUnsupported("array_agg of arrays", "use json_agg");
    }
    Expression values = sortDistinct(call).render();
    SqlType type = call.getArgumentType(0);
    return type.kind() == Kind.JSONB || OidAliases.isAlias(type)
        ? values.withType(type.toArrayType())
        : values;
  }

  /** PostgreSQL removes duplicates by sorting, and queries rely on the resulting order. */
  static Call sortDistinct(Call call) {
    Call.Clauses clauses = call.clauses();
    if (clauses.isDistinct()) {
      OidAliases.checkSortable(call.getArgumentType(0));
    }
    return clauses.isDistinct() && clauses.orderBy().isEmpty() && clauses.window() == null
        ? replaceSortKeys(call, List.of(new SortKey(call.getArgument(0), false, false)), List.of())
        : call;
  }

  private static Call replaceSortKeys(Call call, List<SortKey> orderBy, List<SortKey> withinGroup) {
    Call.Clauses clauses = call.clauses();
    return call.withClauses(
        new Call.Clauses(
            clauses.isDistinct(),
            orderBy,
            clauses.nullTreatment(),
            withinGroup,
            clauses.filter(),
            clauses.window()));
  }

  private static Expression renderPlain(Call call) {
    if (!call.clauses().withinGroup().isEmpty()) {
      throw DialectException.createUnsupported(
          call.name() + " WITHIN GROUP", "use count(*) FILTER (WHERE ...)");
    }
    return call.render();
  }

  private static Expression renderWithArgumentType(Call call) {
    return Expression.of(
        renderResolved(call, TEXT, INTEGER).getSql(),
        () -> resolveArgument(call, 0, TEXT).getType());
  }

  /** Of equal intervals, such as 1 month and 30 days, PostgreSQL returns the last. */
  private static Expression translateExtreme(Call call) {
    SqlType type = call.getArgumentType(0);
    if (OidAliases.isAlias(type)) {
      Expression oid = OidAliases.convertToOid(call.context(), call.getArgument(0));
      return call.render("arg_" + call.name(), call.getArgument(0), oid).withType(type);
    }
    OidAliases.checkSortable(type);
    Expression extreme =
        Scales.attachScale(
            call.context(),
            renderWithArgumentType(call),
            call.arguments(),
            scales -> call.render("arg_" + call.name(), scales.getFirst(), call.getArgument(0)));
    return call.getArgument(0).getKind() != Kind.INTERVAL
            || DateFieldRules.isTimestampDifference(call.getArgument(0))
        ? extreme
        : expandTemplate(
            INTERVAL,
            "list_filter(%s, lambda lockstep_candidate: lockstep_candidate = %s)[-1]",
            call.render("list", call.arguments()),
            extreme);
  }

  /** PostgreSQL reads the argument in the first row of a partition, and DuckDB in each row. */
  private static Expression translateTile(Call call) {
    Expression tile = castResult(renderResolved(call, INTEGER), INTEGER);
    Expression count = resolveArgument(call, 0, INTEGER);
    if (count.isConstant() || count.isNull() || count.isUnboundParameter()) {
      return tile;
    }
    return Expression.of(
        failIf(
                "%s IS DISTINCT FROM %s",
                "0A000: an argument of ntile that varies within a partition is not supported; write a constant",
                "%s")
            .formatted(count, call.render("lag", count, Expression.ofInteger(1), count), tile),
        INTEGER);
  }

  private static Expression translateNthValue(Call call) {
    Expression value = resolveArgument(call, 0, TEXT);
    String position =
        failIf("%1$s <= 0", "22016: argument of nth_value must be greater than zero", "%1$s");
    Expression checkedPosition =
        expandTemplate(INTEGER, position, resolveArgument(call, 1, INTEGER));
    return selectWithScale(
        call,
        List.of(value),
        values -> call.render(call.name(), values.getFirst(), checkedPosition));
  }

  /** Applies {@code selector}, which returns one of {@code values}, also to their scales. */
  private static Expression selectWithScale(
      Call call, List<Expression> values, Function<List<Expression>, Expression> selector) {
    return Scales.attachScale(
        call.context(),
        selector.apply(values).withType(values.getFirst().getType()),
        values,
        selector);
  }

  /** DuckDB casts the default to the type of the value, and PostgreSQL both to a common type. */
  private static Expression translateOffset(Call call) {
    if (call.arguments().size() != 3) {
      List<Expression> offset =
          Templates.resolveArguments(call, TEXT, INTEGER).stream().skip(1).toList();
      return call.context()
          .selectValue(
              List.of(call.getArgument(0)),
              values ->
                  call.render(
                      call.name(), Stream.concat(values.stream(), offset.stream()).toList()));
    }
    SqlType type =
        call.context().callFunction("coalesce", call.getArgument(0), call.getArgument(2)).getType();
    Expression offset = resolveArgument(call, 1, INTEGER);
    return selectWithScale(
            call,
            List.of(castArgument(call, 0, type), castArgument(call, 2, type)),
            values -> call.render(call.name(), values.getFirst(), offset, values.getLast()))
        .withType(type);
  }

  private static Expression translateSum(Call call) {
    SqlType type = call.getArgumentType(0);
    return switch (type.kind()) {
      case SMALLINT, INTEGER -> castResult(call.render(), BIGINT);
      // PostgreSQL rounds each partial sum to 24 bits, so its total depends on the order of the
      // rows.
      case REAL ->
          throw DialectException.createUnsupported(
              "sum of real values", "use sum(x::double precision)");
      case DOUBLE -> checkOverflow(call.render(), call.render());
      case INTERVAL -> sumIntervals(call);
      case NUMERIC -> sumNumbers(call, call.arguments());
      default -> call.render();
    };
  }

  /** A sum has the greatest scale of its terms. */
  static Expression sumNumbers(Call call, List<Expression> arguments) {
    return Scales.attachScale(
        call.context(),
        call.render("sum", arguments),
        arguments,
        scales -> call.render("max", scales));
  }

  private static Expression sumIntervals(Call call) {
    if (call.clauses().isDistinct()) {
      throw DialectException.createUnsupported(
          "sum(DISTINCT interval)", "select the distinct values in a subquery");
    }
    return expandTemplate(
        INTERVAL,
        DateTimeRules.MAKE_INTERVAL,
        DateTimeRules.splitInterval(call.getArgument(0)).stream()
            .map(field -> call.render("sum", field))
            .toArray(Expression[]::new));
  }

  private static Expression translateAverage(Call call) {
    SqlType type = call.getArgumentType(0);
    if (type.kind() == Kind.INTERVAL) {
      return call.context()
          .applyOperator(
              "/",
              sumIntervals(call),
              expandTemplate(BIGINT, "nullif(%s, 0)", call.render("count", call.arguments())));
    }
    if (type.equals(DOUBLE)) {
      // PostgreSQL also accumulates the square of each value times the row count.
      // Unlike max, min skips NaN.
      Expression magnitude =
          call.render("min", expandTemplate(DOUBLE, "(- abs(%s))", call.getArgument(0)));
      return checkOverflow(call.render(), expandTemplate(DOUBLE, "(%s * 1e168)", magnitude));
    }
    return type.isNumber() && !type.isFloat()
        ? Numerics.callFunction(
            call.context(),
            NumericFunction.DIVIDE,
            sumNumbers(call, call.arguments()),
            call.render("count", call.arguments()))
        : call.render();
  }

  private static Expression translateStringAggregate(Call call) {
    if (call.arguments().size() != 2) {
      return call.render();
    }
    if (call.getArgument(0).getKind() == Kind.BYTEA) {
      throw DialectException.createUnsupported(
          "string_agg of bytea", "aggregate encode(value, 'hex')");
    }
    String separator = call.getArgument(1).isNull() ? "" : call.requireConstant(1, "");
    return sortDistinct(call)
        .render("string_agg", call.getArgument(0), ofString(separator))
        .withType(TEXT);
  }

  private static Expression translatePercentile(Call call) {
    if (call.clauses().withinGroup().size() != 1) {
      throw call.createUndefinedError();
    }
    Expression fraction = resolveArgument(call, 0, DOUBLE);
    if (fraction.isUnboundParameter()) {
      // DuckDB needs a constant, also to describe the statement.
      fraction =
          call.context()
              .cast(
                  ofString(fraction.getKind() == Kind.ARRAY ? "{0.5}" : "0.5"), fraction.getType());
    }
    // DuckDB reads a negative fraction as a descending order.
    if (fraction
        .findNumber()
        .filter(value -> value.signum() < 0 || value.compareTo(BigDecimal.ONE) > 0)
        .isPresent()) {
      throw new DialectException(
          "22003",
          "percentile value " + fraction.findConstant().orElseThrow() + " is not between 0 and 1");
    }
    if (fraction.getSql().startsWith("CAST(NULL ")) {
      throw DialectException.createUnsupported("a percentile of NULL", "write a fraction");
    }
    if (fraction.findNumber().filter(value -> value.signum() == 0).isPresent()) {
      fraction = call.context().cast(Expression.ofInteger(0), DOUBLE); // Not -0.
    }
    SortKey key = getSortKey(call);
    SqlType type = key.expression().getType();
    if (call.name().equals("percentile_disc")) {
      return translateDiscretePercentile(call, key, fraction);
    }
    if (type.kind() == Kind.INTERVAL) {
      return interpolateIntervals(call, key, fraction);
    }
    Expression value =
        type.isNumber() ? call.context().cast(key.expression(), DOUBLE) : key.expression();
    Expression result =
        replaceSortKeys(call, List.of(), List.of(new SortKey(value, key.isDescending(), false)))
            .render(call.name(), fraction);
    if (type.isNumber()) {
      result = result.withType(fraction.getKind() == Kind.ARRAY ? DOUBLE.toArrayType() : DOUBLE);
    }
    String errorSuffix = " next to NaN or infinity is not supported; filter with isfinite";
    return type.isFloat()
        ? expandTemplate(
            result.getType(),
            fraction.getKind() == Kind.ARRAY
                ? failIf(
                    "NOT isfinite(list_sum(%1$s))",
                    "0A000: an array of percentile_cont" + errorSuffix, "%1$s")
                : failIf("NOT isfinite(%1$s)", "0A000: percentile_cont" + errorSuffix, "%1$s"),
            result)
        : result;
  }

  /**
   * PostgreSQL rounds the product of the fraction and the count up, in double precision, so 0.07 of
   * 100 values is the 8th. DuckDB agrees unless the fraction's conversion error can show in a
   * product.
   */
  private static Expression translateDiscretePercentile(
      Call call, SortKey key, Expression fraction) {
    SqlType type = key.expression().getType();
    if (fraction
        .findNumber()
        .filter(exact -> exact.stripTrailingZeros().scale() <= MAX_PERCENTILE_SCALE)
        .filter(
            exact ->
                new BigDecimal(exact.doubleValue()).subtract(exact).doubleValue()
                    <= Math.scalb(exact.doubleValue(), -54))
        .isPresent()) {
      return call.render(call.name(), Expression.ofNumeric(fraction.findNumber().orElseThrow()))
          .withType(type);
    }
    String element =
        failIf(
            "lockstep_percentile NOT BETWEEN 0 AND 1",
            "22003: a percentile must be between 0 and 1",
            "%1$s[CAST(ceil(lockstep_percentile * len(%1$s)) AS BIGINT) + CAST(lockstep_percentile = 0 AS BIGINT)]");
    boolean isArray = fraction.getKind() == Kind.ARRAY;
    return expandTemplate(
        isArray ? type.toArrayType() : type,
        "list_transform("
            + (isArray ? "CASE WHEN len(%1$s) > 0 THEN %2$s END" : "[%2$s]")
            + ", lambda lockstep_percentile: "
            + element
            + (isArray ? ")" : ")[1]"),
        listSortedValues(call, key),
        call.context().cast(fraction, isArray ? DOUBLE.toArrayType() : DOUBLE));
  }

  private static Expression listSortedValues(Call call, SortKey key) {
    return expandTemplate(
        key.expression().getType().toArrayType(),
        "list_filter(%s, lambda sorted_value: sorted_value IS NOT NULL)",
        replaceSortKeys(call, List.of(key), List.of()).render("list", key.expression()));
  }

  private static Expression interpolateIntervals(Call call, SortKey key, Expression fraction) {
    if (fraction.findNumber().isEmpty()) {
      throw DialectException.createUnsupported(
          "percentile_cont of intervals with this fraction", "write one constant");
    }
    String position = "(%2$s * (len(%1$s) - 1))";
    String lower = "%1$s[CAST(floor" + position + " AS BIGINT) + 1]";
    String upper = "%1$s[CAST(ceil" + position + " AS BIGINT) + 1]";
    return expandTemplate(
        INTERVAL,
        "("
            + lower
            + " + ("
            + upper
            + " - "
            + lower
            + ") * ("
            + position
            + " - floor"
            + position
            + "))",
        listSortedValues(call, key),
        call.context().cast(fraction, DOUBLE));
  }

  /**
   * Returns {@code result}, which fails if {@code bound} is infinite. A cast raises the error,
   * since the volatile {@code error} would make a correlated subquery run for each outer row.
   */
  private static Expression checkOverflow(Expression result, Expression bound) {
    String error =
        "SQLSTATE 22003: value out of range: overflow, or an infinite input; filter with isfinite";
    return Expression.of(
        "CASE WHEN CAST(CASE WHEN isinf(%s) THEN '%s' END AS INTEGER) IS NULL THEN %s END"
            .formatted(bound, error, result),
        DOUBLE);
  }
}
