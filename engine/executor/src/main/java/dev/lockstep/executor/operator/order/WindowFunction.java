package dev.lockstep.executor.operator.order;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.executor.aggregate.Accumulator;
import dev.lockstep.executor.aggregate.Accumulators;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.Projection;
import dev.lockstep.executor.plan.WindowCall;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Computes one window call for all rows. Thread-safe. */
public final class WindowFunction {
  /** The window functions that are not aggregates. */
  public static final Set<String> NAMES =
      Set.of(
          "row_number",
          "rank",
          "rank_dense",
          "percent_rank",
          "cume_dist",
          "ntile",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value");

  /**
   * Sliding frames are aggregated anew. Beyond this many rows, DuckDB's segment trees are faster.
   */
  private static final long FREE_AGGREGATED_ROW_COUNT = 4_000_000;

  private static final int AGGREGATED_ROWS_PER_ROW = 128;
  private static final Set<String> SHIFT_NAMES = Set.of("lag", "lead");

  /** Returns a value in the form of {@link Vector#getValue}. It is called for each row in order. */
  @FunctionalInterface
  private interface RowFunction {
    @Nullable Object computeValue(int row);
  }

  private final WindowCall call;
  private final PlanExecution execution;
  private final List<Expression> inputExpressions;
  private final BiFunction<WindowRows, List<Vector>, RowFunction> factory;

  WindowFunction(WindowCall call, PlanExecution execution) {
    this.call = call;
    this.execution = execution;
    List<Expression> inputs = call.function().listInputs();
    String name = call.function().name();
    if (SHIFT_NAMES.contains(name)
        && inputs.size() == 3
        && !inputs.getLast().type().equals(call.function().type())) {
      inputs.set(2, new Call("cast", List.of(inputs.getLast()), call.function().type()));
    }
    this.inputExpressions = execution.bindExpressions(inputs);
    // An unsupported expression must fail before data is read.
    var _ = new Projection(inputExpressions, execution.getContext());
    this.factory =
        switch (name) {
          case "row_number" -> (window, _) -> row -> row - window.partitions.getStart(row) + 1L;
          case "rank" -> (window, _) -> row -> countEarlierRows(window, row) + 1L;
          case "rank_dense" ->
              (window, _) ->
                  row ->
                      window.getPeers().getIndex(row)
                          - window.getPeers().getIndex(window.partitions.getStart(row))
                          + 1L;
          case "percent_rank" ->
              (window, _) ->
                  row ->
                      countEarlierRows(window, row)
                          / Math.max(1.0, window.partitions.getLength(row) - 1);
          case "cume_dist" ->
              (window, _) ->
                  row ->
                      (double) (window.getPeers().getEnd(row) - window.partitions.getStart(row))
                          / window.partitions.getLength(row);
          case "ntile" -> (window, _) -> createNtile(window.partitions);
          case "first_value", "last_value", "nth_value" -> this::createFrameValue;
          default -> FrameAggregate::new;
        };
  }

  Vector evaluate(WindowRows window, ExecutionContext context) {
    List<Vector> inputs = new Projection(inputExpressions, context).evaluate(window.rows).vectors();
    if (SHIFT_NAMES.contains(call.function().name())) {
      return shiftValues(window.partitions, inputs, window.rows.rowCount());
    }
    RowFunction function = factory.apply(window, inputs);
    Vector results = new Vector(call.function().type().getLayout());
    results.resize(window.rows.rowCount());
    for (int row = 0; row < results.getSize(); row++) {
      if (row % Batch.TARGET_ROW_COUNT == 0) {
        execution.getContext().checkActive();
      }
      results.setValue(row, function.computeValue(row));
    }
    return results;
  }

  private static int countEarlierRows(WindowRows window, int row) {
    return window.getPeers().getStart(row) - window.partitions.getStart(row);
  }

  /** Returns the constant argument at {@code index}, or 1 if the call lacks it. */
  private int evaluateCountArgument(int index) {
    List<Expression> arguments = call.function().arguments();
    return index < arguments.size()
        ? Math.toIntExact(execution.evaluateRowCount(arguments.get(index)))
        : 1;
  }

  private RowFunction createNtile(WindowRows.Runs partitions) {
    int bucketCount = evaluateCountArgument(0);
    checkSupported(bucketCount > 0, "ntile(0)");
    return row -> {
      int index = row - partitions.getStart(row);
      int smallSize = partitions.getLength(row) / bucketCount;
      int largeCount = partitions.getLength(row) % bucketCount;
      return 1L
          + (index < largeCount * (smallSize + 1)
              ? index / (smallSize + 1)
              : (index - largeCount) / smallSize);
    };
  }

  private Vector shiftValues(WindowRows.Runs partitions, List<Vector> inputs, int rowCount) {
    long offset = evaluateCountArgument(1) * (call.function().name().equals("lag") ? -1L : 1L);
    int[] sources = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      sources[row] = Math.clamp(row + offset, 0, rowCount - 1);
    }
    Vector results = new Vector(call.function().type().getLayout());
    results.appendSelected(inputs.getFirst(), sources, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (row + offset < partitions.getStart(row) || row + offset >= partitions.getEnd(row)) {
        results.setValue(row, inputs.size() == 3 ? inputs.getLast().getValue(row) : null);
      }
    }
    return results;
  }

  private RowFunction createFrameValue(WindowRows window, List<Vector> inputs) {
    Vector values = inputs.getFirst();
    int rowCount = window.rows.rowCount();
    int[] eligibleRows = new int[rowCount];
    int[] earlierCounts = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      eligibleRows[earlierCounts[row]] = row;
      earlierCounts[row + 1] =
          earlierCounts[row] + (call.ignoresNulls() && values.isNull(row) ? 0 : 1);
    }
    IntUnaryOperator starts = window.createBoundFinder(call.start(), /* isEnd= */ false, execution);
    IntUnaryOperator ends = window.createBoundFinder(call.end(), /* isEnd= */ true, execution);
    long offset = evaluateCountArgument(1) - 1L;
    boolean isLast = call.function().name().equals("last_value");
    return row -> {
      int start = earlierCounts[starts.applyAsInt(row)];
      int end = earlierCounts[ends.applyAsInt(row)];
      long index = isLast ? end - 1 : start + offset;
      return index >= start && index < end ? values.getValue(eligibleRows[(int) index]) : null;
    };
  }

  /** Extends the previous row's aggregate while the frame keeps its start. */
  private final class FrameAggregate implements RowFunction {
    private final List<Vector> inputs;
    private final IntUnaryOperator starts;
    private final IntUnaryOperator ends;
    private final int[] groups;
    private long remainingRowCount;
    private @Nullable Accumulator accumulator;
    private int start;
    private int end;
    private @Nullable Object result;

    FrameAggregate(WindowRows window, List<Vector> inputs) {
      this.inputs = inputs;
      starts = window.createBoundFinder(call.start(), /* isEnd= */ false, execution);
      ends = window.createBoundFinder(call.end(), /* isEnd= */ true, execution);
      groups = new int[window.rows.rowCount()];
      remainingRowCount =
          FREE_AGGREGATED_ROW_COUNT + (long) AGGREGATED_ROWS_PER_ROW * groups.length;
    }

    @Override
    public @Nullable Object computeValue(int row) {
      int newStart = starts.applyAsInt(row);
      int newEnd = Math.max(newStart, ends.applyAsInt(row));
      if (accumulator == null || newStart != start || newEnd < end) {
        // One frame's state is no larger than its rows, which are accounted for.
        accumulator =
            Accumulators.create(
                call.function(),
                call.function().type().isText() ? execution.getContext() : _ -> {});
        accumulator.ensureGroups(1);
        start = newStart;
        end = newStart;
      } else if (newEnd == end) {
        return result;
      }
      // The result of a quantile, concatenation or distinct count costs as much as its whole frame.
      remainingRowCount -=
          newEnd - (call.function().option() == null && !call.function().distinct() ? end : start);
      checkSupported(remainingRowCount >= 0, "large sliding window frame");
      if (newEnd > end) {
        accumulator.addRows(inputs, groups, end, newEnd);
      }
      end = newEnd;
      result = accumulator.getResult(0);
      if (result instanceof String text) {
        execution.getContext().reserveBytes(text.length());
      }
      return result;
    }
  }
}
