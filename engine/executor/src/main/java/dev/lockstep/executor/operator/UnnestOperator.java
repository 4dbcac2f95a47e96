package dev.lockstep.executor.operator;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.NestedCalls;
import dev.lockstep.executor.expression.NestedKernels;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.rows.Batches;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.ListReader;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Repeats each input row for the elements of its lists. */
final class UnnestOperator implements Operator {
  private static final int ASSUMED_LENGTH = 4;

  private final PlanExecution execution;
  private final Operator input;
  private final List<Expression> lists;
  private final List<ValueType> types;
  private final Projection projection;
  private final ListReader[] readers;
  private final int[] rowIndexes = new int[Batch.TARGET_ROW_COUNT];
  private Batch rows = new Batch(List.of(), 0);
  private Batch listValues = rows;
  private int nextRow;

  UnnestOperator(Operator input, List<Expression> lists, PlanExecution execution) {
    this.execution = execution;
    this.input = input;
    this.lists = lists;
    this.types = lists.stream().map(NestedCalls::getElementType).toList();
    this.projection = execution.createProjection(lists);
    this.readers = new ListReader[lists.size()];
    Arrays.fill(readers, new ListReader(ByteString.EMPTY));
  }

  @Override
  public @Nullable Batch readBatch() {
    while (!seekElement()) {
      execution.getContext().checkActive();
      Batch batch = input.readBatch();
      if (batch == null) {
        return null;
      }
      rows = batch;
      listValues = projection.evaluate(batch);
      nextRow = 0;
    }
    List<ColumnType> elementTypes =
        types.stream().map(type -> type.findColumnType().orElseThrow()).toList();
    List<Vector> elements = types.stream().map(type -> new Vector(type.getLayout())).toList();
    elements.forEach(vector -> vector.resize(rowIndexes.length));
    int count = 0;
    for (; count < rowIndexes.length && seekElement(); count++) {
      rowIndexes[count] = nextRow - 1;
      for (int index = 0; index < readers.length; index++) {
        if (readers[index].hasElement()) {
          NestedKernels.copyElement(
              readers[index], elementTypes.get(index), elements.get(index), count);
          readers[index].skipElement();
        } else {
          elements.get(index).setNull(count);
        }
      }
    }
    List<Vector> vectors = new ArrayList<>(Batches.copyRows(rows, rowIndexes, count).vectors());
    for (Vector vector : elements) {
      vector.resize(count);
      vectors.add(vector);
    }
    return new Batch(vectors, count);
  }

  /** Moves to a row of the current batch that has a further element, if there is one. */
  private boolean seekElement() {
    while (true) {
      for (ListReader reader : readers) {
        if (reader.hasElement()) {
          return true;
        }
      }
      if (nextRow == rows.rowCount()) {
        return false;
      }
      for (int index = 0; index < readers.length; index++) {
        readers[index] =
            new ListReader(
                listValues.getVector(index).getValue(nextRow) instanceof ByteString list
                    ? list
                    : ByteString.EMPTY);
      }
      nextRow++;
    }
  }

  @Override
  public long estimateRowCount() {
    return LongMath.saturatedMultiply(ASSUMED_LENGTH, input.estimateRowCount());
  }

  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    Operator forked = tracksPositions ? null : input.fork(false);
    return forked == null ? null : new UnnestOperator(forked, lists, execution);
  }

  @Override
  public void expectFullRead() {
    input.expectFullRead();
  }

  @Override
  public boolean startStreaming() {
    return lists.stream().noneMatch(Expression::canNeedDuckDb) && input.startStreaming();
  }
}
