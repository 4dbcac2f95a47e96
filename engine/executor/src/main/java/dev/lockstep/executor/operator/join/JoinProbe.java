package dev.lockstep.executor.operator.join;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.executor.expression.Evaluator;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.ProgressListener;
import dev.lockstep.executor.operator.Projection;
import dev.lockstep.executor.operator.UnionOperator;
import dev.lockstep.executor.plan.JoinType;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rows.Capacity;
import dev.lockstep.executor.rows.KeyIds;
import dev.lockstep.executor.rows.KeyTable;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Streams one input of a join past the table of the other. */
final class JoinProbe implements Operator {
  /** Beyond this many pairs, DuckDB's join ordering and range joins are likely to be faster. */
  private static final long FREE_PAIR_COUNT = 20_000_000;

  private static final int PAIRS_PER_INPUT_ROW = 32;
  private static final Batch NO_ROWS = new Batch(List.of(), 0);

  /** Places the unpaired build rows after those of any input. */
  private static final long UNPAIRED_POSITION_BITS = UnionOperator.POSITIONS_PER_INPUT - 1;

  private final PlanNode.Join node;
  private final List<Expression> conditions;
  private final JoinTable table;
  private final JoinSide buildSide;
  private final JoinSide probeSide;
  private final Operator input;
  private final ExecutionContext context;
  private final Projection keyProjection;
  private final KeyIds.Lookup lookup;
  private final List<Vector> outputBuffers = new ArrayList<>();

  /** The conditions, evaluated on a batch of only their columns. */
  private final @Nullable Evaluator conditionEvaluator;

  private final List<ColumnRef> conditionColumns = new ArrayList<>();
  private final List<Vector> conditionBuffers = new ArrayList<>();

  /** Whether each probe row has one pair, which may have the table's row of NULLs. */
  private final boolean pairsEveryRow;

  // Forks share these two. They only ever set flags, and the last to finish reads them.
  private final boolean[] matchedBuildRows;
  private final AtomicInteger unfinishedProbeCount;

  private boolean[] matchedProbeRows = {};
  private long remainingPairCount;
  private boolean isFinished;
  private long position;
  private boolean isStreaming;

  // The current probe batch, and the position of its next pair.
  private Batch batch = NO_ROWS;
  private Batch batchKeys = NO_ROWS;
  private int[] keyIds = {};
  private int nextRow;
  private int nextMatch;
  private boolean hasPendingProbeRows;

  // The current pairs.
  private int[] probeRows = {};
  private int[] buildRows = {};
  private int[] selectedPairs = {};

  JoinProbe(
      PlanNode.Join node,
      List<Expression> conditions,
      JoinTable table,
      JoinSide buildSide,
      JoinSide probeSide,
      Operator input,
      ExecutionContext context) {
    this(node, conditions, table, buildSide, probeSide, input, context, /* origin= */ null);
  }

  private JoinProbe(
      PlanNode.Join node,
      List<Expression> conditions,
      JoinTable table,
      JoinSide buildSide,
      JoinSide probeSide,
      Operator input,
      ExecutionContext context,
      @Nullable JoinProbe origin) {
    this.node = node;
    this.conditions = conditions;
    this.table = table;
    this.buildSide = buildSide;
    this.probeSide = probeSide;
    this.input = input;
    this.context = context;
    keyProjection = new Projection(probeSide.keys(), context);
    lookup = table.keys.createLookup();
    pairsEveryRow =
        probeSide.keepsUnmatchedRows()
            && !buildSide.tracksMatches()
            && node.type().returnsPairs()
            && !node.type().isAsOf()
            && conditions.isEmpty()
            && table.hasUniqueKeys()
            && table.rows.rowCount() > 0;
    matchedBuildRows =
        origin == null
            ? new boolean[buildSide.tracksMatches() ? table.rows.rowCount() : 0]
            : origin.matchedBuildRows;
    unfinishedProbeCount = origin == null ? new AtomicInteger() : origin.unfinishedProbeCount;
    unfinishedProbeCount.incrementAndGet();
    remainingPairCount = FREE_PAIR_COUNT + (long) PAIRS_PER_INPUT_ROW * table.rows.rowCount();
    conditionEvaluator =
        conditions.isEmpty()
            ? null
            : Evaluator.create(
                Expression.combineConjuncts(conditions)
                    .replaceColumns(
                        column -> {
                          if (!conditionColumns.contains(column)) {
                            conditionColumns.add(column);
                          }
                          return new ColumnRef(conditionColumns.indexOf(column), column.type());
                        }),
                context);
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!isFinished) {
      Batch result = NO_ROWS;
      if (nextRow < batch.rowCount()) {
        result = joinNextRows();
      } else if (hasPendingProbeRows) {
        hasPendingProbeRows = false;
        result = selectUnpairedRows(probeSide, batch, matchedProbeRows);
      } else if (!startNextBatch()) {
        isFinished = true;
        if (unfinishedProbeCount.decrementAndGet() == 0 && buildSide.tracksMatches()) {
          position |= UNPAIRED_POSITION_BITS;
          result = selectUnpairedRows(buildSide, table.rows, matchedBuildRows);
        }
      }
      if (result.rowCount() > 0) {
        return result;
      }
    }
    return null;
  }

  private boolean startNextBatch() {
    Batch next = input.readBatch();
    if (next == null) {
      return false;
    }
    batch = next;
    position = input.getPosition();
    batchKeys = keyProjection.evaluate(batch);
    keyIds = lookup.findKeys(table.selectEqualityKeys(batchKeys));
    for (int i = 0; i < node.keys().size(); i++) {
      Vector key = batchKeys.getVector(i);
      if (key.mayHaveNulls() && !node.keys().get(i).isNullSafe()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          keyIds[row] = key.isNull(row) ? KeyTable.ABSENT : keyIds[row];
        }
      }
    }
    nextRow = 0;
    remainingPairCount += (long) PAIRS_PER_INPUT_ROW * batch.rowCount();
    int capacity =
        table.hasUniqueKeys()
            ? batch.rowCount()
            : Math.max(batch.rowCount(), Batch.TARGET_ROW_COUNT);
    probeRows = Capacity.ensureLength(probeRows, capacity);
    buildRows = Capacity.ensureLength(buildRows, capacity);
    hasPendingProbeRows = probeSide.tracksMatches() && !pairsEveryRow;
    if (hasPendingProbeRows) {
      matchedProbeRows = new boolean[batch.rowCount()];
    }
    return true;
  }

  private Batch joinNextRows() {
    if (!node.type().returnsPairs() && conditionEvaluator == null) {
      markMatchesByKey();
      return NO_ROWS;
    }
    if (pairsEveryRow) {
      var _ = findUniqueRows();
      return gatherPairs(node.outputs(), outputBuffers, batch.rowCount());
    }
    int count;
    if (node.type().isAsOf()) {
      count = pairNearestRows();
    } else {
      count = table.hasUniqueKeys() ? pairUniqueRows() : pairAllRows();
    }
    if (count > 0 && conditionEvaluator != null) {
      selectedPairs = Capacity.ensureLength(selectedPairs, count);
      count =
          conditionEvaluator.selectRows(
              gatherPairs(conditionColumns, conditionBuffers, count), selectedPairs);
      for (int i = 0; i < count; i++) {
        probeRows[i] = probeRows[selectedPairs[i]];
        buildRows[i] = buildRows[selectedPairs[i]];
      }
    }
    markMatches(probeSide, matchedProbeRows, probeRows, count);
    markMatches(buildSide, matchedBuildRows, buildRows, count);
    return count > 0 && node.type().returnsPairs()
        ? gatherPairs(node.outputs(), outputBuffers, count)
        : NO_ROWS;
  }

  /** Takes linear time even if both sides repeat a key. */
  private void markMatchesByKey() {
    if (probeSide.isLeft()) {
      for (int row = 0; row < matchedProbeRows.length; row++) {
        matchedProbeRows[row] = keyIds[row] != KeyTable.ABSENT;
      }
      nextRow = batch.rowCount();
    }
    for (; nextRow < batch.rowCount(); nextRow++) {
      int id = keyIds[nextRow];
      if (id != KeyTable.ABSENT && !matchedBuildRows[table.rowsByKey[table.offsets[id]]]) {
        for (int i = table.offsets[id]; i < table.offsets[id + 1]; i++) {
          matchedBuildRows[table.rowsByKey[i]] = true;
        }
      }
    }
  }

  private void markMatches(JoinSide side, boolean[] matched, int[] rows, int count) {
    if (side.tracksMatches()) {
      boolean allowsSeveral = node.type() != JoinType.SINGLE;
      for (int i = 0; i < count; i++) {
        // Writing a flag again would invalidate its cache line on the other cores.
        if (matched[rows[i]]) {
          checkSupported(allowsSeveral, "scalar subquery with several rows");
        } else {
          matched[rows[i]] = true;
        }
      }
    }
  }

  /** Sets the build row of each probe row, and returns whether none is the row of NULLs. */
  private boolean findUniqueRows() {
    nextRow = batch.rowCount();
    int[] ids = keyIds;
    int[] rowsByKey = table.rowsByKey;
    int[] target = buildRows;
    int rowCountWithNulls = table.rows.rowCount() + 1;
    int signs = 0;
    for (int row = 0, end = nextRow; row < end; row++) {
      int id = ids[row];
      signs |= id;
      target[row] = rowsByKey[id + (rowCountWithNulls & id >> 31)];
    }
    return signs >= 0;
  }

  private int pairUniqueRows() {
    if (findUniqueRows() && conditionEvaluator == null && !probeSide.tracksMatches()) {
      return batch.rowCount();
    }
    int[] ids = keyIds;
    int[] probes = probeRows;
    int[] builds = buildRows;
    int count = 0;
    for (int row = 0, end = batch.rowCount(); row < end; row++) {
      probes[count] = row;
      builds[count] = builds[row];
      count += ~ids[row] >>> 31;
    }
    return count;
  }

  private int pairNearestRows() {
    int count = 0;
    for (; nextRow < batch.rowCount(); nextRow++) {
      int buildRow =
          keyIds[nextRow] == KeyTable.ABSENT
              ? -1
              : table.findNearestRow(keyIds[nextRow], batchKeys.vectors().getLast(), nextRow);
      if (buildRow >= 0) {
        probeRows[count] = nextRow;
        buildRows[count++] = buildRow;
      }
    }
    return count;
  }

  private int pairAllRows() {
    context.checkActive();
    int count = 0;
    while (nextRow < batch.rowCount() && count < probeRows.length) {
      int id = keyIds[nextRow];
      if (id != KeyTable.ABSENT && table.offsets[id] + nextMatch < table.offsets[id + 1]) {
        probeRows[count] = nextRow;
        buildRows[count++] = table.rowsByKey[table.offsets[id] + nextMatch++];
      } else {
        nextRow++;
        nextMatch = 0;
      }
    }
    remainingPairCount -= count;
    checkSupported(isStreaming || remainingPairCount >= 0, UnsupportedPlanException.MANY_PAIRS);
    return count;
  }

  private Batch gatherPairs(List<ColumnRef> columns, List<Vector> buffers, int count) {
    boolean keepsProbeBatch = table.hasUniqueKeys() && count == batch.rowCount();
    List<Vector> vectors = new ArrayList<>(columns.size());
    for (ColumnRef column : columns) {
      Vector buffer = getBuffer(buffers, vectors.size());
      if (belongsTo(buildSide, column)) {
        buffer.setCodes(getVector(table.rows, column), buildRows, count);
      } else if (keepsProbeBatch) {
        buffer = getVector(batch, column);
      } else {
        buffer.copySelected(getVector(batch, column), probeRows, count);
      }
      vectors.add(buffer);
    }
    return new Batch(vectors, count);
  }

  /** Returns the rows that {@code side} keeps by themselves, with NULL for the other side. */
  private Batch selectUnpairedRows(JoinSide side, Batch rows, boolean[] matched) {
    selectedPairs = Capacity.ensureLength(selectedPairs, rows.rowCount());
    int count = 0;
    for (int row = 0; row < rows.rowCount(); row++) {
      selectedPairs[count] = row;
      count += matched[row] == side.keepsMatchedRows() ? 1 : 0;
    }
    for (int i = 0; count > 0 && i < node.outputs().size(); i++) {
      ColumnRef column = node.outputs().get(i);
      Vector buffer = getBuffer(outputBuffers, i);
      if (belongsTo(side, column)) {
        buffer.copySelected(getVector(rows, column), selectedPairs, count);
      } else {
        buffer.reset(column.type().getLayout(), count);
        Arrays.fill(buffer.getWritableNulls(), 0, count, true);
      }
    }
    return new Batch(outputBuffers, count);
  }

  private boolean belongsTo(JoinSide side, ColumnRef column) {
    return side.isLeft() == (column.index() < node.leftColumnCount());
  }

  private Vector getVector(Batch sideRows, ColumnRef column) {
    return sideRows.getVector(
        column.index() - (column.index() < node.leftColumnCount() ? 0 : node.leftColumnCount()));
  }

  private static Vector getBuffer(List<Vector> buffers, int index) {
    if (index == buffers.size()) {
      buffers.add(new Vector(Layout.LONGS));
    }
    return buffers.get(index);
  }

  @Override
  public long estimateRowCount() {
    return input.estimateRowCount();
  }

  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    // Two threads could each see the first match of a row that may have only one.
    Operator forked =
        buildSide.tracksMatches() && node.type() == JoinType.SINGLE
            ? null
            : input.fork(tracksPositions);
    return forked == null
        ? null
        : new JoinProbe(node, conditions, table, buildSide, probeSide, forked, context, this);
  }

  /** Without conditions every pair is a row of the result, so their number needs no limit. */
  @Override
  public boolean startStreaming() {
    isStreaming =
        node.type() != JoinType.SINGLE
            && (table.hasUniqueKeys() || conditions.isEmpty())
            && Stream.concat(probeSide.keys().stream(), conditions.stream())
                .noneMatch(Expression::canNeedDuckDb)
            && input.startStreaming();
    return isStreaming;
  }

  @Override
  public void setProgressListener(ProgressListener listener) {
    input.setProgressListener(listener);
  }

  @Override
  public long getPosition() {
    return position;
  }
}
