package dev.lockstep.sql.postgres;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Coercions;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.cast.OidAliases;
import dev.lockstep.sql.postgres.cast.OpaqueValues;
import dev.lockstep.sql.postgres.cast.Scales;
import dev.lockstep.sql.postgres.function.FunctionRules;
import dev.lockstep.sql.postgres.function.Templates;
import dev.lockstep.sql.postgres.operator.Comparisons;
import dev.lockstep.sql.postgres.operator.VolatileOperands;
import dev.lockstep.sql.postgres.parser.TypeName;
import java.util.List;
import java.util.stream.Stream;

/** Dispatches a call to its rule, and translates the calls that are syntax in PostgreSQL. */
public final class Calls {
  private Calls() {}

  public static Expression translateCall(Call call) {
    return VolatileOperands.translateCall(call, Calls::applyRule);
  }

  private static Expression applyRule(Call call) {
    Context context = call.context();
    return switch (call.name()) {
      case "coalesce" ->
          context.selectValue(call.arguments(), values -> call.render("coalesce", values));
      case "greatest", "least" -> translateExtreme(call);
      case "grouping" -> call.render().withType(SqlType.INTEGER);
      case "num_nulls", "num_nonnulls" ->
          Expression.of(
              call.arguments().stream()
                  .map(
                      value ->
                          " + CAST("
                              + value
                              + (call.name().equals("num_nulls") ? " IS" : " IS NOT")
                              + " NULL AS INTEGER)")
                  .collect(joining("", "(0", ")")),
              SqlType.INTEGER);
      case "nullif" -> {
        List<Expression> values =
            Comparisons.coerceOperands(context, List.of(call.getArgument(0), call.getArgument(1)));
        SqlType type = Coercions.findCommonType(values);
        if (type.isDateOrTimestamp() && call.getArgumentType(0).isDateOrTimestamp()) {
          yield context.format(
              call.getArgumentType(0),
              "CASE WHEN %s = %s THEN NULL ELSE %s END",
              values.getFirst(),
              values.getLast(),
              call.getArgument(0));
        }
        if (type.isUnscaled()) {
          yield context.selectValue(
              List.of(values.getFirst()),
              texts ->
                  context.format(
                      "CASE WHEN %s = %s THEN NULL ELSE %s END",
                      values.getFirst(), values.getLast(), texts.getFirst()));
        }
        // Only integers, floats, and dates and timestamps have an equality across types.
        boolean isPromoted =
            type.isNumber()
                && !type.isInteger()
                && values.getFirst().getKind() != type.kind()
                && !values.getFirst().getType().isFloat();
        Expression first =
            isPromoted
                ? type.isFloat()
                    ? context.cast(values.getFirst(), SqlType.DOUBLE)
                    : context.castToNumeric(values.getFirst())
                : values.getFirst();
        // DuckDB's nullif evaluates its first argument twice.
        yield (Templates.isVolatile(first.getSql())
                ? context.format(
                    "CASE WHEN %1$s = %2$s THEN NULL ELSE %1$s END", first, values.getLast())
                : call.render("nullif", first, values.getLast()))
            .withType(first.getKind() == Kind.UNKNOWN ? type : first.getType());
      }
      case "bool", "date", "float4", "float8", "int2", "int4", "int8", "text" -> {
        if (call.arguments().size() != 1) {
          throw call.createUndefinedError();
        }
        yield TypeName.fromInternalName(call.name()).castValue(context, call.getArgument(0));
      }
      case OidAliases.MACRO_PREFIX + "pg_partition_ancestors" ->
          TypeName.fromInternalName("regclass").castValue(context, call.render());
      case "generate_series" -> SetFunctions.translateSeries(call);
      default -> {
        checkTypes(call);
        yield FunctionRules.findRule(call.name())
            .orElse(Call::render)
            .translate(replaceKeys(passOids(call)));
      }
    };
  }

  /** A rule chooses its translation by the types of the arguments. */
  private static void checkTypes(Call call) {
    if (FunctionRules.needsArgumentTypes(call.name())
        && Stream.concat(
                call.arguments().stream(),
                call.clauses().withinGroup().stream().map(SortKey::expression))
            .anyMatch(value -> OpaqueValues.isOpaque(call.context(), value))) {
      throw OpaqueValues.createError("the function or operator " + call.name());
    }
  }

  /** The functions of the system catalog take OIDs, and any other takes the printed name. */
  private static Call passOids(Call call) {
    return call.name().startsWith(OidAliases.MACRO_PREFIX)
        ? new Call(
            call.context(),
            call.name(),
            OidAliases.convertToOids(call.context(), call.arguments()),
            call.clauses())
        : call;
  }

  private static Expression translateExtreme(Call call) {
    Context context = call.context();
    List<Expression> values = context.unifyTypes(call.arguments());
    SqlType type = Coercions.findCommonType(values);
    Comparisons.checkComparable(type);
    if (OidAliases.isAlias(type)) {
      Expression oid = call.render(call.name(), OidAliases.convertToOids(context, values));
      return context.cast(oid.withType(SqlType.BIGINT), type);
    }
    OidAliases.checkSortable(type);
    return type.equals(SqlType.INTERVAL)
        ? selectInterval(call.name(), values)
        : selectExtreme(call, values, type);
  }

  private static Expression selectExtreme(Call call, List<Expression> values, SqlType type) {
    Expression extreme = call.render(call.name(), values).withType(type);
    return Scales.attachScale(
        call.context(),
        extreme,
        values,
        scales ->
            Expression.of(
                Streams.zip(values.stream(), scales.stream(), " WHEN %s THEN %s"::formatted)
                    .collect(joining("", "CASE " + extreme, " END")),
                SqlType.TEXT));
  }

  /** DuckDB's {@code least} and {@code greatest} compare intervals field by field. */
  private static Expression selectInterval(String function, List<Expression> values) {
    return Expression.of(
        values.stream()
                .map(value -> "epoch_us(" + value + ")")
                .collect(joining(", ", "CASE " + function + "(", ")"))
            + values.stream().map(" WHEN epoch_us(%1$s) THEN %1$s"::formatted).collect(joining())
            + " END",
        SqlType.INTERVAL);
  }

  private static Call replaceKeys(Call call) {
    // DuckDB expands a struct to columns whose types the translation does not track.
    boolean expandsStruct =
        call.name().equals("unnest")
            && call.arguments().stream().anyMatch(value -> value.getKind() == Kind.OTHER);
    if (FunctionRules.acceptsUnscaledNumeric(call.name()) && !expandsStruct) {
      return call;
    }
    return new Call(
        call.context(),
        call.name(),
        call.arguments().stream()
            .map(value -> Numerics.replaceKeys(call.context(), value))
            .toList(),
        call.clauses());
  }
}
