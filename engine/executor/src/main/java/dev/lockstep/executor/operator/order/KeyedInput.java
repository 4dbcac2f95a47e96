package dev.lockstep.executor.operator.order;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.ProjectOperator;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;

/** An input with a further column for each key that is not one of its columns. */
final class KeyedInput {
  final Operator operator;
  private final int[] keyIndexes;
  private final int addedColumnCount;

  /** {@code input} returns the rows of {@code node}, and {@code keys} have no parameters. */
  KeyedInput(PlanNode node, Operator input, List<Expression> keys, ExecutionContext context) {
    keyIndexes = new int[keys.size()];
    List<Expression> columns = new ArrayList<>();
    int addedCount = 0;
    for (int i = 0; i < keyIndexes.length; i++) {
      if (keys.get(i) instanceof ColumnRef column) {
        keyIndexes[i] = column.index();
      } else {
        if (addedCount++ == 0) {
          columns.addAll(node.listColumnRefs());
        }
        keyIndexes[i] = columns.size();
        columns.add(keys.get(i));
      }
    }
    addedColumnCount = addedCount;
    operator = addedCount == 0 ? input : new ProjectOperator(input, columns, context);
  }

  /** Returns the keys from index {@code start} to before {@code end}. */
  Batch selectKeys(Batch rows, int start, int end) {
    List<Vector> keys = new ArrayList<>(end - start);
    for (int i = start; i < end && !rows.vectors().isEmpty(); i++) {
      keys.add(rows.getVector(keyIndexes[i]));
    }
    return new Batch(keys, rows.rowCount());
  }

  /** Returns the keys from index {@code start} on. */
  List<Vector> selectKeysFrom(Batch rows, int start) {
    return selectKeys(rows, start, keyIndexes.length).vectors();
  }

  Batch removeAddedColumns(Batch rows) {
    return addedColumnCount == 0 || rows.rowCount() == 0
        ? rows
        : new Batch(
            rows.vectors().subList(0, rows.vectors().size() - addedColumnCount), rows.rowCount());
  }
}
