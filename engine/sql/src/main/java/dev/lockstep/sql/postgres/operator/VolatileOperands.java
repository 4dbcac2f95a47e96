package dev.lockstep.sql.postgres.operator;

import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.Context;
import dev.lockstep.sql.postgres.DialectException;
import dev.lockstep.sql.postgres.Expression;
import dev.lockstep.sql.postgres.SetFunctions;
import dev.lockstep.sql.postgres.SqlType.Kind;
import dev.lockstep.sql.postgres.cast.Numerics;
import dev.lockstep.sql.postgres.function.FunctionRules;
import dev.lockstep.sql.postgres.function.Templates;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Evaluates an operand such as {@code random()} once, however often a rule repeats it. */
public final class VolatileOperands {
  private static final String PARAMETER = "\"lockstep_volatile_operands\"";

  private final Context context;
  private final List<String> fields = new ArrayList<>();
  private final List<String> volatileReferences = new ArrayList<>();
  private final Expression body;

  private VolatileOperands(
      Context context, List<Expression> operands, Function<List<Expression>, Expression> rule) {
    this.context = context;
    this.body = rule.apply(bindOperands(operands));
  }

  /** Applies a scalar {@code rule}, in a lambda if it repeats a volatile operand. */
  public static Expression applyRule(
      Context context, List<Expression> operands, Function<List<Expression>, Expression> rule) {
    if (operands.stream().anyMatch(VolatileOperands::isVolatile)) {
      VolatileOperands binding = new VolatileOperands(context, operands, rule);
      if (binding.hasRepetition()) {
        return binding.renderLambda();
      }
    }
    return rule.apply(operands);
  }

  /** Applies a {@code rule} whose first operand DuckDB itself repeats, as it does for IN. */
  static Expression applyRepeatingRule(
      Context context, List<Expression> operands, Function<List<Expression>, Expression> rule) {
    return isVolatile(operands.getFirst())
        ? applyInLambda(context, operands, rule)
        : rule.apply(operands);
  }

  /** Evaluates each operand once and in place, and applies {@code rule} to the values. */
  public static Expression applyInLambda(
      Context context, List<Expression> operands, Function<List<Expression>, Expression> rule) {
    return new VolatileOperands(context, operands, rule).renderLambda();
  }

  /** Like {@link #applyRule}. A lambda cannot hold an aggregate or a set-returning function. */
  public static Expression translateCall(Call call, Function<Call, Expression> translator) {
    Function<List<Expression>, Expression> rule =
        arguments ->
            translator.apply(new Call(call.context(), call.name(), arguments, call.clauses()));
    if (!FunctionRules.isAggregate(call.name()) && !SetFunctions.isSetReturning(call.name())) {
      return applyRule(call.context(), call.arguments(), rule);
    }
    // An aggregate repeats a float only to check its range.
    if (call.arguments().stream().anyMatch(value -> isVolatile(value) && !value.getType().isFloat())
        && new VolatileOperands(call.context(), call.arguments(), rule).hasRepetition()) {
      throw DialectException.createUnsupported(
          "a random argument of " + call.name(), "compute it in a subquery");
    }
    Expression result = translator.apply(call);
    Expression filter = call.clauses().filter();
    if (filter != null
        && isVolatile(filter)
        && !call.arguments().stream().allMatch(value -> value.getType().isFloat())
        && isRepeated(result, filter.getBareSql())) {
      throw DialectException.createUnsupported(
          "a random FILTER of " + call.name(), "compute the condition in a subquery");
    }
    return result;
  }

  private static boolean isVolatile(Expression operand) {
    return !operand.isConstant() && Templates.isVolatile(operand.getSql());
  }

  private List<Expression> bindOperands(List<Expression> operands) {
    return operands.stream().map(this::bindOperand).toList();
  }

  /** Other operands are bound too, since a lambda cannot hold a subquery or an aggregate. */
  private Expression bindOperand(Expression operand) {
    if (operand.isConstant() || operand.isNull() || operand.isUnboundParameter()) {
      return operand;
    }
    if (operand.isRow()) {
      return Expression.ofRow(context, bindOperands(operand.getElements()));
    }
    if (operand.getKind() == Kind.ARRAY && !operand.getElements().isEmpty()) {
      return ArrayOperators.createArray(context, bindOperands(operand.getElements()));
    }
    if (operand.getKind() == Kind.UNKNOWN || operand.getKind() == Kind.OTHER) {
      return operand;
    }
    // The text of a numeric has its scale.
    boolean isUnscaled = operand.getType().isUnscaled();
    Expression value = isUnscaled ? Numerics.toText(context, operand) : operand;
    String field = "'field_" + fields.size() + "'";
    fields.add(field + ": " + value);
    Expression reference = Expression.of(PARAMETER + "[" + field + "]", value.getType());
    if (isVolatile(operand)) {
      volatileReferences.add(reference.getSql());
    }
    return isUnscaled ? Numerics.fromText(reference) : reference;
  }

  private boolean hasRepetition() {
    return volatileReferences.stream().anyMatch(reference -> isRepeated(body, reference));
  }

  private static boolean isRepeated(Expression expression, String part) {
    String sql = expression.getSql();
    return sql.indexOf(part) != sql.lastIndexOf(part);
  }

  private Expression renderLambda() {
    if (fields.isEmpty()) {
      return body;
    }
    boolean isUnscaled = body.getType().isUnscaled();
    Expression value = isUnscaled ? Numerics.toText(context, body) : body;
    Expression result =
        Expression.of(
            "list_transform([{%s}], lambda %s: %s)[1]"
                .formatted(String.join(", ", fields), PARAMETER, value),
            value.getType());
    return isUnscaled ? Numerics.fromText(result) : result;
  }
}
