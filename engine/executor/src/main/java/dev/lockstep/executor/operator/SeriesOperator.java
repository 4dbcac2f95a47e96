package dev.lockstep.executor.operator;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;
import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.Interval;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Repeats each input row for the values of {@code generate_series} or {@code range}. */
final class SeriesOperator implements Operator {
  private static final int ASSUMED_LENGTH = 100;

  private final ExecutionContext context;
  private final Operator input;
  private final Projection argumentProjection;
  private final boolean includesStop;
  private final boolean isOnlySeries;
  private final ValueType type;
  private Batch rows = new Batch(List.of(), 0);
  private Batch arguments = rows;
  private int nextRow;
  private long nextValue;
  private long step;
  private @Nullable Interval monthStep;
  private long remainingCount;

  SeriesOperator(PlanNode.Series node, PlanExecution execution) {
    context = execution.getContext();
    input = execution.createOperator(node.input());
    argumentProjection = execution.createProjection(node.arguments());
    includesStop = node.includesStop();
    isOnlySeries = node.input() instanceof PlanNode.OneRow;
    type = node.arguments().getFirst().type();
  }

  @Override
  public @Nullable Batch readBatch() {
    context.checkActive();
    while (remainingCount <= 0) {
      if (nextRow == rows.rowCount()) {
        Batch batch = input.readBatch();
        if (batch == null) {
          return null;
        }
        rows = batch;
        arguments = argumentProjection.evaluate(batch);
        nextRow = 0;
      }
      startSeries(nextRow++);
    }
    int count = (int) Math.min(remainingCount, Batch.TARGET_ROW_COUNT);
    remainingCount -= count;
    Vector values = new Vector(Layout.LONGS);
    values.resize(count);
    for (int i = 0; i < count; i++) {
      values.getLongs()[i] = nextValue;
      nextValue = monthStep == null ? nextValue + step : addMonths(nextValue, monthStep);
    }
    int[] indexes = new int[count];
    Arrays.fill(indexes, nextRow - 1);
    List<Vector> vectors = new ArrayList<>(Batches.copyRows(rows, indexes, count).vectors());
    vectors.add(values);
    return new Batch(vectors, count);
  }

  private long addMonths(long value, Interval months) {
    List<Expression> operands =
        List.of(new Constant(value, type), new Constant(months, ValueType.of(Kind.INTERVAL)));
    return (Long) requireNonNull(Constants.evaluate(new Call("+", operands, type)).value());
  }

  private void startSeries(int row) {
    if (!(arguments.getVector(0).getValue(row) instanceof Long start)
        || !(arguments.getVector(1).getValue(row) instanceof Long stop)) {
      throw new UnsupportedPlanException("series with a NULL bound");
    }
    nextValue = start;
    monthStep =
        arguments.getVector(2).getValue(row) instanceof Interval interval
                && interval.months() > 0
                && interval.days() == 0
                && interval.micros() == 0
            ? interval
            : null;
    if (monthStep != null) {
      remainingCount = 0;
      for (long value = start;
          includesStop ? value <= stop : value < stop;
          value = addMonths(value, monthStep)) {
        remainingCount++;
      }
      return;
    }
    step =
        switch (arguments.getVector(2).getValue(row)) {
          case Long number -> number;
          case Interval interval
              when interval.months() == 0
                  && (long) interval.days() * Long.signum(interval.micros()) >= 0 ->
              interval.toMicros();
          case null, default -> 0;
        };
    checkSupported(
        step != 0 && Math.absExact(start) < Long.MAX_VALUE && Math.absExact(stop) < Long.MAX_VALUE,
        "series without a fixed step or finite bounds");
    long distance = Math.multiplyExact(Math.subtractExact(stop, start), Long.signum(step));

    remainingCount =
        includesStop
            ? Math.incrementExact(Math.floorDiv(distance, Math.absExact(step)))
            : Math.ceilDiv(distance, Math.absExact(step));
  }

  @Override
  public long estimateRowCount() {
    return ASSUMED_LENGTH * input.estimateRowCount();
  }

  @Override
  public boolean startStreaming() {
    return isOnlySeries && nextRow > 0;
  }
}
