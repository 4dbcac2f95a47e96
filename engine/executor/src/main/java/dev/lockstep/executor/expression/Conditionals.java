package dev.lockstep.executor.expression;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.rows.Selections;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The expressions that do not evaluate every argument on every row. */
final class Conditionals {
  private static final Set<String> NAMES = Set.of("and", "or", "in", "case", "coalesce");

  private Conditionals() {}

  static boolean isConditional(String name) {
    return NAMES.contains(name);
  }

  static Evaluator createEvaluator(Call call, EvaluationContext context) {
    return switch (call.name()) {
      case "and" ->
          SharedOperands.isRange(call.arguments())
              ? SharedOperands.createRangeEvaluator(call, context)
              : createConnective(SharedOperands.groupRanges(call), 0, context);
      case "or" -> createConnective(call, 1, context);
      case "in" -> InLists.createEvaluator(call, context);
      default -> new Choice(call, context);
    };
  }

  /** An operand that equals {@code decisiveValue} decides the row, even beside a NULL. */
  private static Evaluator createConnective(
      Call call, long decisiveValue, EvaluationContext context) {
    List<Operand> operands =
        call.arguments().stream().map(argument -> new Operand(argument, context)).toList();
    Vector result = new Vector(Layout.LONGS);
    RowSet undecided = new RowSet();
    return batch -> {
      result.reset(Layout.LONGS, batch.rowCount());
      long[] output = result.getLongs();
      Arrays.fill(output, 0, batch.rowCount(), 1 - decisiveValue);
      undecided.selectAll(batch.rowCount());
      for (Operand operand : operands) {
        if (undecided.count == 0) {
          break;
        }
        Vector input = operand.evaluate(batch, undecided);
        long[] values = input.getLongs();
        int count = 0;
        for (int i = 0; i < undecided.count; i++) {
          int row = undecided.indexes[i];
          undecided.indexes[count] = row;
          if (input.isNull(row)) {
            result.setNull(row);
            count++;
          } else {
            output[row] = values[row];
            count += (int) (values[row] ^ decisiveValue);
          }
        }
        undecided.count = count;
      }
      if (result.mayHaveNulls()) {
        boolean[] nulls = result.getWritableNulls();
        for (int i = 0; i < batch.rowCount(); i++) {
          nulls[i] &= output[i] != decisiveValue;
        }
      }
      return result;
    };
  }

  /** CASE or COALESCE. */
  private static final class Choice implements Evaluator {
    private final List<Operand> operands;
    private final boolean hasConditions;

    /** Whether it chooses between two longs that can both be computed for every row. */
    private final boolean isBlend;

    private final Layout layout;
    private final Vector result;
    private final RowSet undecided = new RowSet();
    private final RowSet chosen = new RowSet();

    Choice(Call call, EvaluationContext context) {
      operands = call.arguments().stream().map(argument -> new Operand(argument, context)).toList();
      hasConditions = call.name().equals("case");
      layout = call.type().getLayout();
      isBlend =
          hasConditions
              && operands.size() == 3
              && layout == Layout.LONGS
              && !call.type().isWide()
              && !call.canFail();
      result = new Vector(layout);
    }

    @Override
    public Vector evaluate(Batch batch) {
      result.reset(layout, batch.rowCount());
      if (isBlend) {
        blendBranches(batch);
        return result;
      }
      undecided.selectAll(batch.rowCount());
      chosen.ensureCapacity(batch.rowCount());
      for (int i = 0; i < operands.size() - 1 && undecided.count > 0; i += hasConditions ? 2 : 1) {
        Vector tested = operands.get(i).evaluate(batch, undecided);
        chooseRows(tested);
        if (chosen.count > 0) {
          copyRows(
              hasConditions ? operands.get(i + 1).evaluate(batch, chosen) : tested,
              chosen.indexes,
              result,
              chosen);
        }
      }
      if (undecided.count > 0) {
        copyRows(
            operands.getLast().evaluate(batch, undecided), undecided.indexes, result, undecided);
      }
      return result;
    }

    private void blendBranches(Batch batch) {
      Vector condition = operands.get(0).evaluator.evaluate(batch);
      Vector value = operands.get(1).evaluator.evaluate(batch);
      result.resize(0);
      result.appendRange(operands.get(2).evaluator.evaluate(batch), 0, batch.rowCount());
      chosen.ensureCapacity(batch.rowCount());
      chosen.count = Selections.selectTrueRows(condition, 0, batch.rowCount(), chosen.indexes);
      copyRows(value, chosen.indexes, result, chosen);
      if (result.mayHaveNulls() && !value.mayHaveNulls()) {
        boolean[] nulls = result.getWritableNulls();
        int[] rows = chosen.indexes;
        for (int i = 0, count = chosen.count; i < count; i++) {
          nulls[rows[i]] = false;
        }
      }
    }

    private void chooseRows(Vector tested) {
      int[] rows = undecided.indexes;
      int[] chosenRows = chosen.indexes;
      long[] values = hasConditions ? tested.getLongs() : null;
      boolean[] nulls = tested.mayHaveNulls() ? tested.getNulls() : null;
      int chosenCount = 0;
      for (int i = 0, count = undecided.count; i < count; i++) {
        int row = rows[i];
        chosenRows[chosenCount] = row;
        rows[i - chosenCount] = row;
        chosenCount +=
            (values == null ? 1 : (int) values[row]) & (nulls == null ? 1 : nulls[row] ? 0 : 1);
      }
      chosen.count = chosenCount;
      undecided.count -= chosenCount;
    }
  }

  /** Copies the value at each of {@code sourceIndexes} to the corresponding one of {@code rows}. */
  private static void copyRows(Vector source, int[] sourceIndexes, Vector target, RowSet rows) {
    int[] indexes = rows.indexes;
    int count = rows.count;
    if (source.getLayout() != target.getLayout() || source.getLayout() == Layout.OBJECTS) {
      for (int i = 0; i < count; i++) {
        target.setValue(indexes[i], source.getValue(sourceIndexes[i]));
      }
      return;
    }
    if (source.getLayout() == Layout.LONGS) {
      long[] values = source.getLongs();
      long[] output = target.getLongs();
      for (int i = 0; i < count; i++) {
        output[indexes[i]] = values[sourceIndexes[i]];
      }
    } else {
      double[] values = source.getDoubles();
      double[] output = target.getDoubles();
      for (int i = 0; i < count; i++) {
        output[indexes[i]] = values[sourceIndexes[i]];
      }
    }
    if (source.mayHaveNulls()) {
      boolean[] nulls = source.getNulls();
      boolean[] output = target.getWritableNulls();
      for (int i = 0; i < count; i++) {
        output[indexes[i]] = nulls[sourceIndexes[i]];
      }
    }
  }

  private static final class RowSet {
    int[] indexes = {};
    int count;

    void ensureCapacity(int rowCount) {
      if (indexes.length < rowCount) {
        indexes = new int[rowCount];
      }
    }

    void selectAll(int rowCount) {
      ensureCapacity(rowCount);
      int[] rows = indexes;
      for (int i = 0; i < rowCount; i++) {
        rows[i] = i;
      }
      count = rowCount;
    }
  }

  /** Evaluates an expression that can fail only on the rows that need it. */
  private static final class Operand {
    private final Evaluator evaluator;
    private final boolean canFail;
    private final int[] columnIndexes;
    private final List<Vector> columns = new ArrayList<>();
    private final RowSet denseRows = new RowSet();
    private final Vector result = new Vector(Layout.LONGS);

    Operand(Expression expression, EvaluationContext context) {
      canFail = expression.canFail();
      int[] indexes = canFail ? expression.listColumns().stream().toArray() : new int[0];
      columnIndexes = indexes;
      evaluator =
          Evaluator.create(
              canFail
                  ? expression.remapColumns(index -> Arrays.binarySearch(indexes, index))
                  : expression,
              context);
      while (columns.size() < indexes.length) {
        columns.add(new Vector(Layout.LONGS));
      }
    }

    /** Returns a vector whose values are defined at least for {@code rows}. */
    Vector evaluate(Batch batch, RowSet rows) {
      if (!canFail) {
        return evaluator.evaluate(batch);
      }
      for (int i = 0; i < columnIndexes.length; i++) {
        columns.get(i).copySelected(batch.getVector(columnIndexes[i]), rows.indexes, rows.count);
      }
      Vector dense = evaluator.evaluate(new Batch(columns, rows.count));
      if (rows.count == batch.rowCount()) {
        return dense;
      }
      result.reset(dense.getLayout(), batch.rowCount());
      denseRows.selectAll(rows.count);
      copyRows(dense, denseRows.indexes, result, rows);
      return result;
    }
  }
}
