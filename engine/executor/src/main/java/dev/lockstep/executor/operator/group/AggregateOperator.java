package dev.lockstep.executor.operator.group;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.operator.BlockingOperator;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.ParallelReader;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.WorkerGroup;
import dev.lockstep.executor.plan.AggregateCall;
import dev.lockstep.executor.plan.Expressions;
import dev.lockstep.executor.plan.FirstRowsDemand;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Hash aggregation. Once its input proves large, idle cores aggregate parts of the rest. */
public final class AggregateOperator extends BlockingOperator {
  private static final int ASSUMED_ROWS_PER_GROUP = 16;

  /** In units of the rows per worker: a thread's table of more bytes would miss the CPU caches. */
  private static final int MAX_TABLE_BYTES_PER_ROW = 512;

  /** Limits a thread's table to this fraction of the statement's memory. */
  private static final int MAX_TABLES_IN_MEMORY = 64;

  /** Merging this many bytes of a table takes about as long as aggregating one row. */
  private static final int MERGED_BYTES_PER_ROW = 16;

  private final PlanNode.Aggregate node;
  private final PlanExecution execution;
  private final Operator input;
  private final GroupPartitions partitions;

  /** Created early, so that an unsupported call fails before data is read. Null once it is used. */
  private @Nullable GroupTable firstTable;

  /** The only call of an aggregation without keys, or else null. */
  private final @Nullable AggregateCall onlyCall;

  private volatile boolean hasWorkers;

  public AggregateOperator(PlanNode.Aggregate node, PlanExecution execution) {
    super(execution.getContext());
    this.node = node;
    this.execution = execution;
    FirstRowsDemand.findForAggregate(node).ifPresent(execution::addDemand);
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
    this.firstTable = new GroupTable(node, execution);
    this.partitions = new GroupPartitions(node, execution);
  }

  public static long estimateGroupCount(Operator input) {
    return Math.ceilDiv(input.estimateRowCount(), ASSUMED_ROWS_PER_GROUP);
  }

  @Override
  protected List<Batch> computeChunks() {
    if (onlyCall != null && onlyCall.isRowCount()) {
      long rowCount = 0;
      for (long part :
          new ParallelReader(input, context, ParallelReader.Mode.UNORDERED)
              .consumeInput(Operator::countRows)) {
        rowCount += part;
      }
      Vector count = new Vector(Layout.LONGS);
      count.appendValue(rowCount);
      return List.of(new Batch(List.of(count), 1));
    }
    if (onlyCall != null && onlyCall.isColumnBound()) {
      return mergeTables(
          new ParallelReader(input, context, ParallelReader.Mode.NARROWING)
              .consumeInput(source -> findBound(source, requireNonNull(onlyCall))));
    }
    input.expectFullRead();
    return mergeTables(
        new ParallelReader(input, context, ParallelReader.Mode.UNORDERED)
            .consumeInput(this::aggregateRows));
  }

  private GroupTable takeTable(Operator source) {
    if (!source.equals(input)) {
      hasWorkers = true;
      return new GroupTable(node, execution);
    }
    GroupTable table = requireNonNull(firstTable);
    firstTable = null;
    table.addGrandTotals();
    return table;
  }

  /** Narrows the input to the rows that can improve on the minimum or maximum so far. */
  private GroupTable findBound(Operator source, AggregateCall call) {
    GroupTable table = takeTable(source);
    Object bound = null;
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      table.addBatch(batch);
      if (!Objects.equals(bound, table.getOnlyResult())) {
        bound = table.getOnlyResult();
        source.narrowRows(
            Expression.createPredicate(
                call.name().equals("max") ? ">" : "<",
                call.arguments().getFirst(),
                new Constant(bound, call.type())));
      }
    }
    return table;
  }

  private GroupTable aggregateRows(Operator source) {
    long maxBytes =
        Math.min(
            (long) MAX_TABLE_BYTES_PER_ROW * context.getRowsPerWorker(),
            context.getMemoryLimitBytes() / MAX_TABLES_IN_MEMORY);
    GroupTable table = takeTable(source);
    for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
      table.addBatch(batch);
      // With few groups, the threads would wait for the same partitions.
      if (hasWorkers
          && table.getReservedBytes() > maxBytes
          && table.countGroups() >= GroupPartitions.PARTITION_COUNT) {
        partitions.moveGroups(table);
        table = new GroupTable(node, execution);
      }
    }
    return table;
  }

  private List<Batch> mergeTables(List<GroupTable> tables) {
    GroupTable first = tables.getFirst();
    if (tables.size() == 1) {
      return first.computeChunks();
    }
    long work =
        tables.stream().mapToLong(GroupTable::getReservedBytes).sum() / MERGED_BYTES_PER_ROW;
    if (partitions.isEmpty() && (node.keys().isEmpty() || work < 2L * context.getRowsPerWorker())) {
      for (GroupTable table : tables.subList(1, tables.size())) {
        first.addGroups(table, table.partitionGroups(1).getFirst());
        table.releaseMemory();
      }
      return first.computeChunks();
    }
    WorkerGroup.runAll(
        context, tables.size(), work, index -> partitions.moveGroups(tables.get(index)));
    tables.clear();
    List<GroupTable> merged = partitions.removeTables();
    return WorkerGroup.computeAll(
            context,
            merged.size(),
            merged.stream().mapToLong(GroupTable::getReservedBytes).sum() / MERGED_BYTES_PER_ROW,
            index -> merged.get(index).computeChunks())
        .stream()
        .flatMap(List::stream)
        .toList();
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
