package dev.lockstep.executor.expression;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.Expression.Parameter;
import dev.lockstep.scan.vector.Batch;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;

/** Evaluates the parts of an expression that read no column. */
public final class Constants {
  private static final Batch ONE_ROW = new Batch(List.of(), 1);

  private Constants() {}

  /**
   * Substitutes {@code parameters}, cast to the types of their slots, and folds what is constant.
   */
  public static Expression fold(Expression expression, List<Constant> parameters) {
    return switch (expression) {
      case Parameter(int index, ValueType type) -> cast(parameters.get(index), type);
      case Call call -> {
        List<Expression> arguments = new ArrayList<>(call.arguments().size());
        call.arguments().forEach(argument -> arguments.add(fold(argument, parameters)));
        yield foldCall(new Call(call.name(), arguments, call.type()));
      }
      case ColumnRef _, Constant _ -> expression;
    };
  }

  public static Constant cast(Constant constant, ValueType type) {
    return constant.value() == null || constant.type().equals(type)
        ? new Constant(constant.value(), type)
        : evaluate(new Call("cast", List.of(constant), type));
  }

  /** Evaluates an expression without columns and parameters. */
  public static Constant evaluate(Expression expression) {
    return new Constant(
        Evaluator.create(expression).evaluate(ONE_ROW).getValue(0), expression.type());
  }

  static Expression foldCall(Call call) {
    for (Expression argument : call.arguments()) {
      if (!(argument instanceof Constant)) {
        return call;
      }
    }
    try {
      return call.name().equals("cast")
          ? cast((Constant) call.arguments().getFirst(), call.type())
          : evaluate(call);
    } catch (ArithmeticException | DateTimeException | UnsupportedPlanException _) {
      return call; // It may be in a branch that no row takes.
    }
  }
}
