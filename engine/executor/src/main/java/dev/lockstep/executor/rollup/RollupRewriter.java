package dev.lockstep.executor.rollup;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.plan.Expressions;
import dev.lockstep.executor.plan.JoinKey;
import dev.lockstep.executor.plan.JoinType;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/**
 * Rewrites an aggregation to read one table as groups of a rollup. The filters and joins in between
 * treat all rows of a group alike if they read only its dimensions. They then keep, drop or repeat
 * a group as they would its rows, whatever a join's cardinality.
 */
final class RollupRewriter {
  /**
   * A rewritten operator, whose first columns are those of the rollup.
   *
   * @param outputs the original operator's columns, in terms of the table's and of the other
   *     columns of {@code node}
   */
  private record Branch(PlanNode node, List<Expression> outputs) {}

  private final int tableIndex;
  private final UnaryOperator<Expression> binder;
  private final RollupColumns columns;
  private List<Expression> conjuncts = List.of();
  private PlanNode.TableScan groups;

  private RollupRewriter(
      RollupDefinition definition,
      int tableIndex,
      TableSchema tableSchema,
      UnaryOperator<Expression> binder) {
    this.tableIndex = tableIndex;
    this.binder = binder;
    this.columns = new RollupColumns(definition, tableSchema, List.of());
    this.groups = new PlanNode.TableScan(tableIndex, List.of(), 0, List.of());
  }

  /**
   * Returns the indexes of the tables that reach {@code node} through only filters, projections and
   * joins.
   */
  static BitSet listTables(PlanNode node) {
    BitSet tableIndexes = new BitSet();
    switch (node) {
      case PlanNode.TableScan scan -> tableIndexes.set(scan.tableIndex());
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _ ->
          node.listInputs().forEach(input -> tableIndexes.or(listTables(input)));
      default -> {}
    }
    return tableIndexes;
  }

  /**
   * Rewrites {@code aggregate} for one of the {@link #listTables tables} of its input.
   *
   * @throws UnsupportedPlanException with the reason why the rollup does not fit
   */
  static RollupMatch rewriteAggregate(
      PlanNode.Aggregate aggregate,
      int tableIndex,
      TableSchema tableSchema,
      RollupDefinition definition,
      UnaryOperator<Expression> binder) {
    RollupRewriter rewriter = new RollupRewriter(definition, tableIndex, tableSchema, binder);
    // The first pass finds the columns, on whose number the indexes above a join depend.
    var _ = rewriter.createAggregate(aggregate);
    List<Column> outputs = rewriter.columns.listUsedColumns();
    rewriter.groups = new PlanNode.TableScan(tableIndex, outputs, outputs.size(), List.of());
    return new RollupMatch(
        rewriter.createAggregate(aggregate),
        rewriter.groups,
        definition,
        rewriter.conjuncts,
        outputs.stream().map(definition::createRowValue).toList());
  }

  private PlanNode.Aggregate createAggregate(PlanNode.Aggregate aggregate) {
    Branch input = rewriteNode(aggregate.input());
    return new PlanNode.Aggregate(
        input.node,
        aggregate.keys().stream().map(key -> resolveExpression(key, input)).toList(),
        aggregate.calls().stream()
            .map(
                call ->
                    columns.resolveCall(
                        call.rewriteExpressions(expression -> inlineExpression(expression, input))))
            .toList(),
        aggregate.groupingSets(),
        aggregate.groupingCalls());
  }

  private Expression inlineExpression(Expression expression, Branch input) {
    return TableRows.inlineColumns(binder.apply(expression), input.outputs);
  }

  private List<Expression> inlineExpressions(List<? extends Expression> expressions, Branch input) {
    return expressions.stream().map(expression -> inlineExpression(expression, input)).toList();
  }

  private Expression resolveExpression(Expression expression, Branch input) {
    return columns.resolveExpression(inlineExpression(expression, input));
  }

  private Branch rewriteNode(PlanNode node) {
    Optional<TableRows> rows = TableRows.flattenPlan(node, binder);
    if (rows.isPresent()) {
      conjuncts = rows.get().conjuncts();
      return new Branch(groups, rows.get().outputs());
    }
    if (node instanceof PlanNode.Join join) {
      return listTables(join.left()).get(tableIndex)
          ? rewriteLeftInput(join)
          : rewriteRightInput(join);
    }
    Branch input = rewriteNode(node.listInputs().getFirst());
    return node instanceof PlanNode.Filter filter
        ? new Branch(
            new PlanNode.Filter(
                input.node,
                resolveExpression(filter.predicate(), input),
                input.node.listColumnRefs()),
            inlineExpressions(filter.outputs(), input))
        : new Branch(input.node, inlineExpressions(((PlanNode.Project) node).expressions(), input));
  }

  private Branch rewriteLeftInput(PlanNode.Join join) {
    checkSupported(join.type().canFilterLeft(), "the table is the optional side of a join");
    Branch left = rewriteNode(join.left());
    int addedCount = left.node.listTypes().size() - join.leftColumnCount();
    UnaryOperator<Expression> inliner =
        expression ->
            binder
                .apply(expression)
                .replaceColumns(
                    column ->
                        column.index() < join.leftColumnCount()
                            ? left.outputs.get(column.index())
                            : Expressions.shiftColumns(column, addedCount));
    return new Branch(
        PlanNode.Join.of(
            join.type(),
            left.node,
            join.right(),
            Lists.transform(
                join.keys(),
                key ->
                    new JoinKey(resolveExpression(key.left(), left), key.operator(), key.right())),
            Lists.transform(
                join.conditions(),
                condition -> columns.resolveExpression(inliner.apply(condition)))),
        join.outputs().stream().map(inliner).toList());
  }

  /** Swaps the inputs, which affects no cost: the join builds on the smaller one. */
  private Branch rewriteRightInput(PlanNode.Join join) {
    checkSupported(join.type().canFilterRight(), "the table is the optional side of a join");
    int leftCount = join.leftColumnCount();
    int rightCount = join.right().listTypes().size();
    IntUnaryOperator mapping = index -> index < leftCount ? index + rightCount : index - leftCount;
    return rewriteLeftInput(
        new PlanNode.Join(
            join.type() == JoinType.RIGHT ? JoinType.LEFT : JoinType.INNER,
            /* left= */ join.right(),
            /* right= */ join.left(),
            rightCount,
            // Only an ASOF join has a key that is not symmetric.
            Lists.transform(
                join.keys(),
                key ->
                    new JoinKey(/* left= */ key.right(), key.operator(), /* right= */ key.left())),
            Lists.transform(join.conditions(), condition -> condition.remapColumns(mapping)),
            Lists.transform(
                join.outputs(),
                column -> new ColumnRef(mapping.applyAsInt(column.index()), column.type()))));
  }
}
