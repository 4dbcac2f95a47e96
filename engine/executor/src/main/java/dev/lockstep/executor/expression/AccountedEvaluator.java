package dev.lockstep.executor.expression;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;

/** Reserves the memory of the largest result of one expression node, which retains its result. */
final class AccountedEvaluator implements Evaluator {
  /** The objects of a node with empty buffers. Nested IN lists have exponentially many nodes. */
  private static final int NODE_BYTES = 512;

  private final Evaluator delegate;
  private final EvaluationContext context;
  private final boolean readsText;
  private final boolean createsText;
  private long reservedBytes;

  AccountedEvaluator(Expression expression, Evaluator delegate, EvaluationContext context) {
    this.delegate = delegate;
    this.context = context;
    this.readsText =
        expression instanceof Call call
            && !call.arguments().isEmpty()
            && call.getArgumentType(0).isText();
    this.createsText =
        expression instanceof Call call && call.type().isText() && !returnsOperand(call);
    context.reserveBytes(NODE_BYTES);
  }

  private static boolean returnsOperand(Call call) {
    return switch (call.name()) {
      case "case", "coalesce" -> true;
      case "cast" -> Casts.keepsRepresentation(call.getArgumentType(0), call.type());
      default -> false;
    };
  }

  @Override
  public Vector evaluate(Batch batch) {
    Vector result = delegate.evaluate(batch);
    long byteCount =
        createsText && result.getDictionary() == null
            ? Batches.estimateBytes(result, 0, batch.rowCount())
            : (long) Long.BYTES * batch.rowCount();
    if (byteCount > reservedBytes) {
      context.reserveBytes(byteCount - reservedBytes);
      reservedBytes = byteCount;
    }
    if (readsText) {
      context.checkActive(); // One batch of long strings can take many milliseconds per function.
    }
    return result;
  }
}
