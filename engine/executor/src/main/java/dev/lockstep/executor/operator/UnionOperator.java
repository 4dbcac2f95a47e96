package dev.lockstep.executor.operator;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.scan.vector.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns the rows of each input in turn. */
final class UnionOperator implements Operator {
  private final Deque<Operator> inputs;

  private final boolean canFork;

  UnionOperator(List<Operator> inputs) {
    this(inputs, /* canFork= */ false);
  }

  private UnionOperator(List<Operator> inputs, boolean canFork) {
    this.inputs = new ArrayDeque<>(inputs);
    this.canFork = canFork;
  }

  /**
   * Returns the union of filtered or projected scans, which can fork even before their first batch.
   */
  static UnionOperator ofScans(List<Operator> inputs) {
    return new UnionOperator(inputs, /* canFork= */ true);
  }

  @Override
  public @Nullable Operator fork() {
    return canFork
        ? ofScans(inputs.stream().map(input -> requireNonNull(input.fork())).toList())
        : null;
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

  @Override
  public boolean startStreaming() {
    return inputs.stream().allMatch(Operator::startStreaming);
  }
}
