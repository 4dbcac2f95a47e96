package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.scan.vector.Batch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns the rows of each input in turn. */
public final class UnionOperator implements Operator {
  /** Exceeds the positions within an input, unless that has a union too. */
  public static final long POSITIONS_PER_INPUT = 1L << 40;

  private final Deque<Operator> inputs;
  private long firstPosition;
  private long position;

  public UnionOperator(List<Operator> inputs) {
    this(inputs, 0);
  }

  /** Adds {@code firstPosition} to the positions of the first input. */
  UnionOperator(List<Operator> inputs, long firstPosition) {
    this.inputs = new ArrayDeque<>(inputs);
    this.firstPosition = firstPosition;
  }

  @Override
  public void setProgressListener(ProgressListener listener) {
    inputs.forEach(input -> input.setProgressListener(listener));
  }

  /** The fork ends with the current input. The next input's progress leads to new forks. */
  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    Operator forked = inputs.getFirst().fork(tracksPositions);
    return forked == null ? null : new UnionOperator(List.of(forked), firstPosition);
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!inputs.isEmpty()) {
      Batch batch = inputs.getFirst().readBatch();
      if (batch != null) {
        position = firstPosition + inputs.getFirst().getPosition();
        return batch;
      }
      inputs.removeFirst();
      firstPosition =
          (Math.max(firstPosition, position) / POSITIONS_PER_INPUT + 1) * POSITIONS_PER_INPUT;
    }
    return null;
  }

  @Override
  public long estimateRowCount() {
    return inputs.stream().mapToLong(Operator::estimateRowCount).sum();
  }

  @Override
  public long countRows() {
    long rowCount = 0;
    for (; !inputs.isEmpty(); inputs.removeFirst()) {
      rowCount += inputs.getFirst().countRows();
    }
    return rowCount;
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
