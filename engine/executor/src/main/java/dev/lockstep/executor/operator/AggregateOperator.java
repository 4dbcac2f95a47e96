package dev.lockstep.executor.operator;

import dev.lockstep.common.Futures;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.Expressions;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Hash aggregation. Once its input proves large, idle cores aggregate parts of the rest. */
final class AggregateOperator extends BlockingOperator {
  private static final int ASSUMED_ROWS_PER_GROUP = 16;

  /** With fewer rows per group, merging the workers' tables costs what they save. */
  private static final int MIN_ROWS_PER_GROUP = 4;

  private record Worker(GroupTable table, CompletableFuture<Void> completion) {}

  private final PlanNode.Aggregate node;
  private final PlanExecution execution;
  private final Operator input;
  private final List<Worker> workers = new ArrayList<>();
  private final GroupTable table;

  /** The only call of an aggregation without keys, or else null. */
  private final @Nullable AggregateCall onlyCall;

  private volatile boolean isAborted;

  AggregateOperator(PlanNode.Aggregate node, PlanExecution execution) {
    super(execution.getContext());
    this.node = node;
    this.execution = execution;
    this.input = execution.createOperator(node.input());
    this.onlyCall =
        node.keys().isEmpty()
                && node.groupingSets().size() == 1
                && node.groupingCalls().isEmpty()
                && node.calls().size() == 1
            ? node.calls().getFirst()
            : null;
    if (onlyCall != null && onlyCall.isColumnBound()) {
      input.preferOrder(onlyCall.arguments().getFirst(), onlyCall.name().equals("max"));
    }
    this.table = new GroupTable(node, execution);
  }

  static long estimateGroupCount(Operator input) {
    return Math.ceilDiv(input.estimateRowCount(), ASSUMED_ROWS_PER_GROUP);
  }

  @Override
  Batch computeRows() {
    if (onlyCall != null && onlyCall.isRowCount()) {
      Vector count = new Vector(Layout.LONGS);
      count.appendValue(input.countRows());
      return new Batch(List.of(count), 1);
    }
    if (onlyCall != null && onlyCall.isColumnBound()) {
      findBound(onlyCall);
    } else {
      aggregateInput();
    }
    return table.computeRows();
  }

  /** Narrows the input to the rows that can improve on the minimum or maximum so far. */
  private void findBound(AggregateCall call) {
    Object bound = null;
    for (Batch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
      table.addBatch(batch);
      if (!Objects.equals(bound, table.getOnlyResult())) {
        bound = table.getOnlyResult();
        input.narrowRows(
            Expression.createPredicate(
                call.name().equals("max") ? ">" : "<",
                call.arguments().getFirst(),
                new Constant(bound, call.type())));
      }
    }
  }

  private void aggregateInput() {
    input.expectFullRead();
    long rowCount = 0;
    long nextAttemptRowCount = context.getRowsPerWorker() / 2;
    try {
      for (Batch batch = input.readBatch();
          batch != null && !isAborted;
          batch = input.readBatch()) {
        table.addBatch(batch);
        rowCount += batch.rowCount();
        if (rowCount >= nextAttemptRowCount
            && rowCount >= (long) MIN_ROWS_PER_GROUP * table.countGroups()) {
          nextAttemptRowCount = 4 * rowCount;
          startWorkers(
              (input.estimateRowCount() - rowCount * (workers.size() + 1))
                      / context.getRowsPerWorker()
                  - 1);
        }
      }
      for (Worker worker : workers) {
        Futures.await(worker.completion);
        context.checkActive();
        table.addTable(worker.table);
      }
    } finally {
      // The scans must stay open until no worker reads them.
      isAborted = true;
      workers.forEach(worker -> worker.completion.handle((_, _) -> true).join());
    }
  }

  private void startWorkers(long maxWorkerCount) {
    while (workers.size() < maxWorkerCount) {
      // A fork takes no row until it is read, so one that gets no core can be dropped.
      Operator source = input.fork();
      if (source == null) {
        return;
      }
      GroupTable partial = new GroupTable(node, execution);
      Optional<CompletableFuture<Void>> completion =
          context.startWorker(() -> aggregatePart(source, partial));
      if (completion.isEmpty()) {
        return;
      }
      workers.add(new Worker(partial, completion.get()));
    }
  }

  private void aggregatePart(Operator source, GroupTable partial) {
    try {
      for (Batch batch = source.readBatch();
          batch != null && !isAborted;
          batch = source.readBatch()) {
        partial.addBatch(batch);
      }
    } catch (RuntimeException | Error e) {
      isAborted = true;
      throw e;
    }
  }

  @Override
  public long estimateRowCount() {
    return node.keys().isEmpty() ? 1 : estimateGroupCount(input) + 1;
  }

  @Override
  public void narrowRows(Expression predicate) {
    if (node.canFilterInput(predicate)) {
      Expressions.substituteColumns(predicate, execution.bindExpressions(node.keys()))
          .ifPresent(input::narrowRows);
    }
  }
}
