package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.EvaluationContext;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.ScanFilters;
import dev.lockstep.executor.plan.Expressions;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.table.Table;
import dev.lockstep.scan.ScanRequest;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table scan, divided into what the scanner evaluates and what remains.
 *
 * @param residual a predicate over the columns of {@code request}; null if it needs none
 */
public record ScanPlan(
    PlanNode.TableScan node, ScanRequest request, @Nullable Expression residual) {
  /** {@code conjuncts} are those of {@code node}, without parameters. */
  public static ScanPlan create(PlanNode.TableScan node, List<Expression> conjuncts, Table table) {
    ScanFilters.Split split = ScanFilters.split(conjuncts, node.columns());
    if (split.residual().isEmpty()) {
      return new ScanPlan(
          node,
          ScanRequest.of(table, node.columns().subList(0, node.outputCount()), split.filter()),
          null);
    }
    Expression residual = Expression.combineConjuncts(split.residual());
    BitSet columns = residual.listColumns();
    columns.set(0, node.outputCount());
    return new ScanPlan(
        node,
        ScanRequest.of(
            table, columns.stream().mapToObj(node.columns()::get).toList(), split.filter()),
        Expressions.compactColumns(residual, columns));
  }

  /** Returns the rows of {@code node}, given those of {@code request}. */
  public Operator applyResidual(Operator scan, EvaluationContext context) {
    return residual == null
        ? scan
        : new FilterOperator(scan, residual, node.listColumnRefs(), context);
  }
}
