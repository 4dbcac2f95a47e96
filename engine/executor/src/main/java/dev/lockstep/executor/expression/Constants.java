package dev.lockstep.executor.expression;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.Expression.Parameter;
import dev.lockstep.scan.vector.Batch;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;

/** Evaluates the parts of an expression that read no column. */
public final class Constants {
  private static final Batch ONE_ROW = new Batch(List.of(), 1);

  private Constants() {}

  /**
   * Substitutes {@code parameters}, cast to the types of their slots, and folds what is constant. A
   * parameter has several values if it stands for the elements of an IN list.
   */
  public static Expression fold(Expression expression, List<List<Constant>> parameters) {
    return switch (expression) {
      case Parameter(int index, ValueType type) -> {
        checkSupported(parameters.get(index).size() == 1, "list outside IN");
        yield castParameter(parameters.get(index).getFirst(), type);
      }
      case Call call -> {
        List<Expression> arguments = new ArrayList<>(call.arguments().size());
        for (Expression argument : call.arguments()) {
          if (!arguments.isEmpty() && call.name().equals("in")) {
            arguments.addAll(foldElements(argument, parameters));
          } else {
            arguments.add(fold(argument, parameters));
          }
        }
        yield foldCall(new Call(call.name(), arguments, call.type()));
      }
      case ColumnRef _, Constant _ -> expression;
    };
  }

  private static List<Expression> foldElements(
      Expression element, List<List<Constant>> parameters) {
    return switch (element) {
      case Parameter(int index, ValueType type) ->
          Lists.transform(parameters.get(index), value -> castParameter(value, type));
      case Call call when call.name().equals("cast") ->
          Lists.transform(
              foldElements(call.arguments().getFirst(), parameters),
              value -> foldCall(new Call("cast", List.of(value), call.type())));
      default -> List.of(fold(element, parameters));
    };
  }

  /** A string with more decimals than its slot needs a plan with other types. */
  private static Constant castParameter(Constant value, ValueType type) {
    Constant result = cast(value, type);
    if (type.kind() == ValueType.Kind.DECIMAL && value.value() instanceof String text) {
      checkSupported(
          new BigDecimal(text).stripTrailingZeros().scale() <= type.scale(),
          "string with more decimals than its context");
    }
    return result;
  }

  public static Constant cast(Constant constant, ValueType type) {
    if (constant.type().equals(ValueType.VARCHAR)
        && constant.value() instanceof String text
        && type.isTemporal()) {
      return new Constant(
          TextParsers.getParser(type).apply(text), type); // Most statements have two.
    }
    return constant.value() == null
            || Casts.keepsRepresentation(constant.type(), type)
            || constant.type().equals(type)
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
