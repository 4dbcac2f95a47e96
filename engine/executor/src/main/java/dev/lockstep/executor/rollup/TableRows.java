package dev.lockstep.executor.rollup;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.plan.Expressions;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A scan with the filters and projections above it. Its expressions refer to a column of the table
 * by the negated column id, which no rename changes and no operator's column has as its index.
 */
public record TableRows(int tableIndex, List<Expression> conjuncts, List<Expression> outputs) {
  /**
   * Returns empty if {@code node} has any other operator. {@code binder} substitutes the parameters
   * of the outputs; the conjuncts keep their own.
   */
  static Optional<TableRows> flattenPlan(PlanNode node, UnaryOperator<Expression> binder) {
    return switch (node) {
      case PlanNode.TableScan scan ->
          Optional.of(
              new TableRows(
                      scan.tableIndex(),
                      List.of(),
                      Lists.transform(scan.columns(), TableRows::createReference))
                  .appendStep(scan.conjuncts(), scan.listColumnRefs(), binder));
      case PlanNode.Filter filter ->
          flattenPlan(filter.input(), binder)
              .map(
                  rows ->
                      rows.appendStep(
                          filter.predicate().splitConjuncts(), filter.outputs(), binder));
      case PlanNode.Project project ->
          flattenPlan(project.input(), binder)
              .map(rows -> rows.appendStep(List.of(), project.expressions(), binder));
      default -> Optional.empty();
    };
  }

  private TableRows appendStep(
      List<Expression> predicates,
      List<? extends Expression> projections,
      UnaryOperator<Expression> binder) {

    return new TableRows(
        tableIndex,
        Stream.concat(
                conjuncts.stream(),
                predicates.stream().map(predicate -> inlineColumns(predicate, outputs)))
            .toList(),
        projections.stream()
            .map(projection -> inlineColumns(binder.apply(projection), outputs))
            .toList());
  }

  static Expression inlineColumns(Expression expression, List<Expression> definitions) {
    return Expressions.substituteColumns(expression, definitions)
        .orElseThrow(() -> new UnsupportedPlanException("large expression"));
  }

  private static Expression createReference(Column column) {
    return new ColumnRef(-column.id(), ValueType.of(column.type()));
  }

  static boolean isTableColumn(ColumnRef column) {
    return column.index() < 0;
  }

  static int getColumnId(ColumnRef column) {
    return -column.index();
  }

  /** Returns a projection of a scan that computes these rows. */
  public PlanNode.Project createPlan(TableSchema schema) {
    List<Column> columns = new ArrayList<>();
    UnaryOperator<Expression> resolver =
        expression ->
            expression.replaceColumns(
                column ->
                    new ColumnRef(
                        ensureColumn(columns, schema.getColumn(getColumnId(column))),
                        column.type()));
    List<Expression> projections = outputs.stream().map(resolver).toList();
    int outputCount = columns.size();
    List<Expression> predicates = conjuncts.stream().map(resolver).toList();
    return new PlanNode.Project(
        new PlanNode.TableScan(tableIndex, columns, outputCount, predicates), projections);
  }

  /** Appends {@code column} unless {@code columns} has it, and returns its index. */
  static int ensureColumn(List<Column> columns, Column column) {
    if (!columns.contains(column)) {
      columns.add(column);
    }
    return columns.indexOf(column);
  }
}
