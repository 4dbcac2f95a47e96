package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.plan.Expressions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator that maps each batch of its input independently of the others. */
abstract class StreamingOperator implements Operator {
  final Operator input;

  /** The output columns in terms of the input. */
  private final List<? extends Expression> definitions;

  StreamingOperator(Operator input, List<? extends Expression> definitions) {
    this.input = input;
    this.definitions = definitions;
  }

  /** Returns the same operator, with its own buffers, on {@code newInput}. */
  abstract Operator copyWithInput(Operator newInput);

  @Override
  public long estimateRowCount() {
    return input.estimateRowCount();
  }

  @Override
  public final void narrowRows(Expression predicate) {
    Expressions.substituteColumns(predicate, definitions).ifPresent(input::narrowRows);
  }

  @Override
  public final void preferOrder(Expression key, boolean descending) {
    Expressions.substituteColumns(key, definitions)
        .ifPresent(inputKey -> input.preferOrder(inputKey, descending));
  }

  @Override
  public final @Nullable Operator fork(boolean tracksPositions) {
    Operator forked = input.fork(tracksPositions);
    return forked == null ? null : copyWithInput(forked);
  }

  @Override
  public final void expectFullRead() {
    input.expectFullRead();
  }

  @Override
  public final void setProgressListener(ProgressListener listener) {
    input.setProgressListener(listener);
  }

  @Override
  public final long getPosition() {
    return input.getPosition();
  }
}
