package dev.lockstep.executor.expression;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.Expression.Parameter;
import dev.lockstep.executor.rows.Selections;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/** Evaluates one expression on batches. It owns buffers, so it serves one thread. */
@FunctionalInterface
public interface Evaluator {
  /** Returns one value per row, valid until the next call and while {@code batch} is valid. */
  Vector evaluate(Batch batch);

  /** Writes the indexes of the rows for which a predicate is true, and returns their number. */
  default int selectRows(Batch batch, int[] indexes) {
    Vector result = evaluate(batch);
    return Selections.selectTrueRows(result, 0, batch.rowCount(), indexes);
  }

  /** Creates an evaluator without limits, for a constant or for single rows. */
  static Evaluator create(Expression expression) {
    return create(expression, EvaluationContext.UNLIMITED);
  }

  /** Creates the evaluator of an expression whose parameters have been substituted. */
  static Evaluator create(Expression expression, EvaluationContext context) {
    Evaluator evaluator = createNode(expression, context);
    return switch (expression) {
      case ColumnRef _ -> evaluator;
      case Call call ->
          new MemoizingEvaluator(call, new AccountedEvaluator(call, evaluator, context), context);
      default -> new AccountedEvaluator(expression, evaluator, context);
    };
  }

  private static Evaluator createNode(Expression expression, EvaluationContext context) {
    return switch (expression) {
      case ColumnRef column -> batch -> batch.getVector(column.index());
      case Constant constant -> createConstant(constant);
      case Parameter parameter -> throw new IllegalArgumentException("unbound " + parameter);
      case Call call when Conditionals.isConditional(call.name()) ->
          Conditionals.createEvaluator(call, context);
      case Call call
          when call.name().equals("cast")
              && Casts.keepsRepresentation(call.getArgumentType(0), call.type()) ->
          createNode(call.arguments().getFirst(), context);
      case Call call when JsonFunctions.isNumberExtraction(call) ->
          createCall(
              JsonFunctions.createNumberKernel(call),
              ((Call) call.arguments().getFirst()).arguments(),
              call.type(),
              context);
      case Call call ->
          createCall(Functions.createKernel(call), call.arguments(), call.type(), context);
    };
  }

  /**
   * Returns an evaluator whose result is NULL wherever an argument is, unless the kernel sets it.
   */
  private static Evaluator createCall(
      Kernel kernel, List<Expression> arguments, ValueType type, EvaluationContext context) {
    Evaluator[] evaluators = new Evaluator[arguments.size()];
    Arrays.setAll(evaluators, i -> create(arguments.get(i), context));
    Vector[] inputs = new Vector[evaluators.length];
    Vector result = new Vector(type.getLayout());
    return batch -> {
      result.reset(type.getLayout(), batch.rowCount());
      for (int i = 0; i < inputs.length; i++) {
        inputs[i] = evaluators[i].evaluate(batch);
        result.addNulls(inputs[i]);
      }
      kernel.apply(inputs, result, batch.rowCount());
      return result;
    };
  }

  private static Evaluator createConstant(Constant constant) {
    Object value = constant.value();
    Layout layout = value instanceof BigInteger ? Layout.OBJECTS : constant.type().getLayout();
    Vector result = new Vector(layout);
    return batch -> {
      int start = Math.min(result.getSize(), batch.rowCount());
      int end = batch.rowCount();
      result.resize(end);
      switch (value) {
        case null -> Arrays.fill(result.getWritableNulls(), start, end, true);
        case Long number -> Arrays.fill(result.getLongs(), start, end, number);
        case Double number -> Arrays.fill(result.getDoubles(), start, end, number);
        default -> Arrays.fill(result.getObjects(), start, end, value);
      }
      return result;
    };
  }
}
