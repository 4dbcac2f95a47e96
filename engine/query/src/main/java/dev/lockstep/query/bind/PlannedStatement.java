package dev.lockstep.query.bind;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.format.table.Table;
import dev.lockstep.sql.ResultColumn;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A cached plan, with the tables and parameters of one statement. */
public record PlannedStatement(
    Plan plan, List<AuthorizedTable> sources, List<List<Constant>> parameters) {
  public List<Table> tables() {
    return Lists.transform(sources, AuthorizedTable::table);
  }

  /**
   * What all statements of a shape share.
   *
   * @param valueIndexes for each parameter, the index of its value in the resolved statement
   * @param jsonNumberIndexes the values that are compared with JSON, and so need a cast
   * @param unsupportedReason if not null, {@code root} has only parts of the statement, for pruning
   */
  public record Plan(
      PlanNode root,
      List<ResultColumn> columns,
      List<ValueType> types,
      List<Integer> valueIndexes,
      Set<Integer> jsonNumberIndexes,
      @Nullable String unsupportedReason) {}
}
