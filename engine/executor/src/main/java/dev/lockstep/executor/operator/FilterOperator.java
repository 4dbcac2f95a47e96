package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.EvaluationContext;
import dev.lockstep.executor.expression.Evaluator;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps some columns of the rows that satisfy a predicate. */
final class FilterOperator extends StreamingOperator {
  private static final int ASSUMED_REDUCTION = 4;

  private final Expression predicate;
  private final List<ColumnRef> outputs;
  private final EvaluationContext context;
  private final Evaluator evaluator;
  private final Projection projection;
  private final List<Vector> buffers = new ArrayList<>();
  private int[] selectedRows = {};

  FilterOperator(
      Operator input, Expression predicate, List<ColumnRef> outputs, EvaluationContext context) {
    super(input, outputs);
    this.context = context;
    this.predicate = predicate;
    this.outputs = outputs;
    this.evaluator = Evaluator.create(predicate, context);
    this.projection = new Projection(outputs, context);
  }

  @Override
  public @Nullable Batch readBatch() {
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      selectedRows = Capacity.ensureLength(selectedRows, batch.rowCount());
      int count = evaluator.selectRows(batch, selectedRows);
      if (count > 0) {
        Batch projected = projection.evaluate(batch);
        return count == batch.rowCount()
            ? projected
            : Batches.copyRows(projected.vectors(), selectedRows, count, buffers);
      }
    }
    return null;
  }

  @Override
  public long estimateRowCount() {
    return Math.ceilDiv(input.estimateRowCount(), ASSUMED_REDUCTION);
  }

  @Override
  Operator copyWithInput(Operator newInput) {
    return new FilterOperator(newInput, predicate, outputs, context);
  }

  @Override
  public boolean startStreaming() {
    return !predicate.canNeedDuckDb() && input.startStreaming();
  }
}
