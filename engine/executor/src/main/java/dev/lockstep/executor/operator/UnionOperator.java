package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.scan.vector.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns the rows of each input in turn. */
final class UnionOperator implements Operator {
  private final Deque<Operator> inputs;

  UnionOperator(List<Operator> inputs) {
    this.inputs = new ArrayDeque<>(inputs);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!inputs.isEmpty()) {
      Batch batch = inputs.getFirst().readBatch();
      if (batch != null) {
        return batch;
      }
      inputs.removeFirst();
    }
    return null;
  }

  @Override
  public long estimateRowCount() {
    return inputs.stream().mapToLong(Operator::estimateRowCount).sum();
  }

  @Override
  public long countRows() {
    return inputs.stream().mapToLong(Operator::countRows).sum();
  }

  @Override
  public void narrowRows(Expression predicate) {
    inputs.forEach(input -> input.narrowRows(predicate));
  }

  @Override
  public void preferOrder(Expression key, boolean descending) {
    inputs.forEach(input -> input.preferOrder(key, descending));
  }

  @Override
  public void expectFullRead() {
    inputs.forEach(Operator::expectFullRead);
  }
}
