package dev.lockstep.sql.postgres;

import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.function.FunctionRules;
import java.util.List;

/** Dispatches a call to its rule, and translates the calls that are syntax in PostgreSQL. */
final class Calls {
  private Calls() {}

  static Expression translateCall(Call call) {
    Context context = call.context();
    return switch (call.name()) {
      case "coalesce", "greatest", "least" -> {
        List<Expression> values = context.unifyTypes(call.arguments());
        yield call.render(call.name(), values).withType(Coercions.findCommonType(values));
      }
      case "nullif" -> {
        List<Expression> values =
            Comparisons.coerceOperands(context, List.of(call.getArgument(0), call.getArgument(1)));
        SqlType type = Coercions.findCommonType(values);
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
        yield call.render("nullif", first, values.getLast())
            .withType(first.getKind() == Kind.UNKNOWN ? type : first.getType());
      }
      case "generate_series" -> SetFunctions.translateSeries(call);
      default -> FunctionRules.findRule(call.name()).orElse(Call::render).translate(call);
    };
  }
}
