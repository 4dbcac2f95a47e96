package dev.lockstep.executor.rollup;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.plan.Expressions;
import dev.lockstep.executor.plan.JoinKey;
import dev.lockstep.executor.plan.JoinType;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites an aggregation to read one table as groups of a rollup. The filters and joins in between
 * treat all rows of a group alike if they read only its dimensions. They then keep, drop or repeat
 * a group as they would its rows, whatever a join's cardinality.
 */
public final class RollupRewriter {
  /**
   * The scan {@code groups} within {@code aggregate} stands for the union of three sources.
   *
   * @param groups the scan of the partial aggregates
   * @param wholeBucketRows the same groups as single rows, for the files whose partial aggregates
   *     are not read
   * @param edgeRows the rows of all files in buckets that the query selects in part; null if there
   *     are none
   */
  public record Rewrite(
      PlanNode.Aggregate aggregate,
      PlanNode.TableScan groups,
      TableRows wholeBucketRows,
      @Nullable TableRows edgeRows) {}

  /**
   * A rewritten operator, whose first columns are those of the rollup.
   *
   * @param outputs the original operator's columns, in terms of the table's and of the other
   *     columns of {@code node}
   */
  private record Branch(PlanNode node, List<Expression> outputs) {}

  private final RollupDefinition definition;
  private final int tableIndex;
  private final TableSchema tableSchema;
  private final BoundPlan plan;
  private final RollupColumns columns;
  private final List<Expression> groupConjuncts = new ArrayList<>();
  private final List<Expression> movedBounds = new ArrayList<>();
  private List<Expression> conjuncts = List.of();
  private PlanNode.TableScan groups;

  private RollupRewriter(
      RollupDefinition definition, int tableIndex, TableSchema tableSchema, BoundPlan plan) {
    this.definition = definition;
    this.tableIndex = tableIndex;
    this.tableSchema = tableSchema;
    this.plan = plan;
    this.columns = new RollupColumns(definition, tableSchema);
    this.groups = new PlanNode.TableScan(tableIndex, List.of(), 0, List.of());
  }

  /**
   * Returns the indexes of the tables that reach {@code node} through only filters, projections and
   * joins.
   */
  public static BitSet listTables(PlanNode node) {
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
  public static Rewrite rewriteAggregate(
      PlanNode.Aggregate aggregate,
      int tableIndex,
      TableSchema tableSchema,
      RollupDefinition definition,
      BoundPlan plan) {
    RollupRewriter rewriter = new RollupRewriter(definition, tableIndex, tableSchema, plan);
    // This pass rejects most rollups, and finds the columns.
    PlanNode.Aggregate draft = rewriter.createAggregate(aggregate);
    rewriter.groups = rewriter.createGroupScan();
    // The indexes above a join depend on the number of columns.
    return rewriter.createRewrite(
        draft.input() instanceof PlanNode.TableScan
            ? new PlanNode.Aggregate(
                rewriter.groups,
                draft.keys(),
                draft.calls(),
                draft.groupingSets(),
                draft.groupingCalls())
            : rewriter.createAggregate(aggregate));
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

  private Rewrite createRewrite(PlanNode.Aggregate aggregate) {
    List<Expression> rowValues =
        groups.columns().stream()
            .limit(groups.outputCount())
            .map(definition::createRowValue)
            .toList();
    Function<List<Expression>, TableRows> rowSelector =
        predicates ->
            new TableRows(
                tableIndex,
                Stream.concat(conjuncts.stream(), predicates.stream()).toList(),
                rowValues);
    return new Rewrite(
        aggregate,
        groups,
        rowSelector.apply(movedBounds),
        movedBounds.stream()
            .map(bound -> Expression.createPredicate("not", bound))
            .reduce((left, right) -> Expression.createPredicate("or", left, right))
            .map(isEdge -> rowSelector.apply(List.of(isEdge)))
            .orElse(null));
  }

  private Expression inlineExpression(Expression expression, Branch input) {
    return TableRows.inlineColumns(plan.bindExpression(expression), input.outputs);
  }

  private List<Expression> inlineExpressions(List<? extends Expression> expressions, Branch input) {
    return expressions.stream().map(expression -> inlineExpression(expression, input)).toList();
  }

  private Expression resolveExpression(Expression expression, Branch input) {
    return columns.resolveExpression(inlineExpression(expression, input));
  }

  private Branch rewriteNode(PlanNode node) {
    Optional<TableRows> rows = plan.flattenPlan(node);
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

  /** Returns a scan whose outputs are the columns that have been used so far. */
  private PlanNode.TableScan createGroupScan() {
    int outputCount = columns.listUsedColumns().size();
    checkSupported(
        conjuncts.containsAll(definition.conjuncts), "the query lacks the view's filter");
    List<WholeBuckets.Bound> allBounds = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (definition.conjuncts.contains(conjunct)) {
        continue;
      }
      List<WholeBuckets.Bound> bounds =
          columns.canResolve(conjunct)
              ? List.of()
              : WholeBuckets.listBounds(conjunct, columns, tableSchema);
      if (bounds.isEmpty()) {
        groupConjuncts.add(columns.resolveExpression(conjunct));
      }
      for (WholeBuckets.Bound bound : bounds) {
        checkSupported(
            !Iterables.any(allBounds, bound::isDisjointFrom), "the time range has no whole bucket");
        allBounds.add(bound);
        groupConjuncts.add(columns.replaceTableColumns(bound.predicate()));
        if (bound.isMoved()) {
          movedBounds.add(bound.predicate());
        }
      }
    }
    return new PlanNode.TableScan(
        tableIndex, columns.listUsedColumns(), outputCount, groupConjuncts);
  }

  private Branch rewriteLeftInput(PlanNode.Join join) {
    checkSupported(join.type().canFilterLeft(), "the table is the optional side of a join");
    Branch left = rewriteNode(join.left());
    int addedCount = left.node.listTypes().size() - join.leftColumnCount();
    UnaryOperator<Expression> inliner =
        expression ->
            plan.bindExpression(expression)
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
