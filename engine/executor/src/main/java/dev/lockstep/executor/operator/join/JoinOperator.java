package dev.lockstep.executor.operator.join;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Constants;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.operator.ExecutionContext;
import dev.lockstep.executor.operator.Operator;
import dev.lockstep.executor.operator.PlanExecution;
import dev.lockstep.executor.operator.ProgressListener;
import dev.lockstep.executor.operator.UnionOperator;
import dev.lockstep.executor.plan.Expressions;
import dev.lockstep.executor.plan.JoinKey;
import dev.lockstep.executor.plan.JoinType;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.scan.vector.Batch;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A hash join. It builds on the input that seems smaller, and narrows the other by its keys. */
public final class JoinOperator implements Operator {
  private final PlanNode.Join node;
  private final ExecutionContext context;
  private final JoinSide left;
  private final JoinSide right;
  private final List<Expression> conditions;

  /** Whether the right input is the build side, and has already narrowed the left one. */
  private final boolean isPlanned;

  private @Nullable Operator probe;
  private ProgressListener progressListener = ProgressListener.NONE;

  public JoinOperator(PlanNode.Join node, PlanExecution execution) {
    this(
        node,
        execution.createOperator(node.left()),
        execution.createOperator(node.right()),
        execution,
        /* isPlanned= */ false);
  }

  private JoinOperator(
      PlanNode.Join node,
      Operator leftInput,
      Operator rightInput,
      PlanExecution execution,
      boolean isPlanned) {
    this.isPlanned = isPlanned;
    this.node = node;
    this.context = execution.getContext();
    this.left =
        new JoinSide(
            leftInput,
            true,
            execution.bindExpressions(Lists.transform(node.keys(), JoinKey::left)),
            node.type().keepsUnmatchedLeft(),
            node.type() == JoinType.SEMI);
    this.right =
        new JoinSide(
            rightInput,
            false,
            execution.bindExpressions(Lists.transform(node.keys(), JoinKey::right)),
            node.type().keepsUnmatchedRight(),
            false);
    this.conditions = execution.bindExpressions(node.conditions());
  }

  /** Returns a join whose {@code probe} has already been narrowed by the keys of {@code build}. */
  static JoinOperator buildOnRight(
      PlanNode.Join node, Operator probe, Operator build, PlanExecution execution) {
    return new JoinOperator(node, probe, build, execution, /* isPlanned= */ true);
  }

  @Override
  public @Nullable Batch readBatch() {
    if (probe == null) {
      boolean buildsLeft =
          !isPlanned
              && !node.type().isAsOf()
              && left.input().estimateRowCount() < right.input().estimateRowCount();
      probe = buildsLeft ? startProbe(left, right) : startProbe(right, left);
      probe.setProgressListener(progressListener);
    }
    return probe.readBatch();
  }

  private Operator startProbe(JoinSide buildSide, JoinSide probeSide) {
    buildSide.input().expectFullRead();
    JoinTable table = new JoinTable(node, buildSide, context);
    if (!probeSide.keepsUnmatchedRows()) {
      if (table.rows.rowCount() == 0) {
        return new UnionOperator(List.of());
      }
      narrowByKeys(table.keys.getKeys(), probeSide);
      if (table.rows.rowCount() == 1) {
        conditions.forEach(condition -> narrowByCondition(condition, table.rows, probeSide));
      }
    }
    return new JoinProbe(node, conditions, table, buildSide, probeSide, probeSide.input(), context);
  }

  private void narrowByKeys(Batch keys, JoinSide side) {
    if (isPlanned || keys.vectors().isEmpty()) {
      return;
    }
    // A new estimate after each key would sample the table again.
    long rowCount = side.input().estimateRowCount();
    for (int i = 0; i < keys.vectors().size(); i++) {
      JoinFilters.narrowByKey(
          side.input(),
          rowCount,
          side.keys().get(i),
          keys.getVector(i),
          node.keys().get(i).isNullSafe(),
          context);
    }
  }

  /** Substitutes the only build row, such as the value of a scalar subquery. */
  private void narrowByCondition(Expression condition, Batch buildRow, JoinSide side) {
    int leftCount = node.leftColumnCount();
    Expression predicate =
        condition.replaceColumns(
            column -> {
              boolean isLeft = column.index() < leftCount;
              int index = isLeft ? column.index() : column.index() - leftCount;
              return isLeft == side.isLeft()
                  ? new ColumnRef(index, column.type())
                  : new Constant(buildRow.getVector(index).getValue(0), column.type());
            });
    side.input().narrowRows(Constants.fold(predicate, List.of()));
  }

  @Override
  public long estimateRowCount() {
    long leftRowCount = left.input().estimateRowCount();
    return node.type().returnsPairs()
        ? Math.max(leftRowCount, right.input().estimateRowCount())
        : leftRowCount;
  }

  @Override
  public void narrowRows(Expression predicate) {
    forwardToInput(predicate, Operator::narrowRows);
  }

  @Override
  public void preferOrder(Expression key, boolean descending) {
    forwardToInput(key, (input, inputKey) -> input.preferOrder(inputKey, descending));
  }

  private void forwardToInput(Expression expression, BiConsumer<Operator, Expression> action) {
    Expression mapped = expression.replaceColumns(column -> node.outputs().get(column.index()));
    if (node.type().canFilterLeft()
        && Expressions.readsOnlyBefore(mapped, node.leftColumnCount())) {
      action.accept(left.input(), mapped);
    } else if (node.type().canFilterRight()
        && Expressions.readsOnlyFrom(mapped, node.leftColumnCount())) {
      action.accept(right.input(), Expressions.shiftColumns(mapped, -node.leftColumnCount()));
    }
  }

  @Override
  public @Nullable Operator fork(boolean tracksPositions) {
    return requireNonNull(probe).fork(tracksPositions);
  }

  @Override
  public void expectFullRead() {
    left.input().expectFullRead();
    right.input().expectFullRead();
  }

  @Override
  public boolean startStreaming() {
    return probe != null && probe.startStreaming();
  }

  @Override
  public void setProgressListener(ProgressListener listener) {
    progressListener = listener;
  }

  @Override
  public long getPosition() {
    return requireNonNull(probe).getPosition();
  }
}
