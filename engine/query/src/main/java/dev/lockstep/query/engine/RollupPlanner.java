package dev.lockstep.query.engine;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.protobuf.ByteString;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.executor.expression.UnsupportedPlanException;
import dev.lockstep.executor.plan.PlanNode;
import dev.lockstep.executor.rollup.RollupDefiner;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.DefinedRollup;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.bind.BoundStatement;
import dev.lockstep.query.bind.PlannedStatement;
import dev.lockstep.query.bind.StatementBinder;
import dev.lockstep.query.bind.StatementCaches;
import dev.lockstep.query.sql.template.Trait;
import dev.lockstep.sql.ResultColumn;
import java.time.DateTimeException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Implements {@link dev.lockstep.query.QueryEngine#defineRollup}. */
final class RollupPlanner {
  private RollupPlanner() {}

  static DefinedRollup defineRollup(
      StatementCaches caches,
      Execution execution,
      QueryContext context,
      String sql,
      boolean hasArchive) {
    StatementBinder binder = caches.createBinder(execution, context);
    BoundStatement bound = binder.bind(binder.parse(sql), List.of());
    // The planner would only say that the query is invalid.
    List<ResultColumn> columns = bound.describeColumns();
    try {
      checkSupported(!bound.hasTrait(Trait.READS_NOW), "dependence on the current time");
      checkSupported(!bound.hasTrait(Trait.VOLATILE_VALUE), "volatile function");
      checkSupported(
          bound.scans().size() == 1, "query of %d tables".formatted(bound.scans().size()));
      checkSupported(bound.relationNames().size() == 1, "query of another view");
      PlannedStatement planned = planQuery(caches, execution, context, sql);

      TableName table = bound.scans().getFirst().table().getName();
      ByteString definition = defineColumns(planned).encode();
      if (!hasArchive) {
        return new DefinedRollup(table, definition, ByteString.EMPTY, Map.of());
      }
      String reason = planned.plan().unsupportedReason();
      checkSupported(reason == null, reason + " in a view with a TTL");
      RollupDefiner.Archive archive =
          RollupDefiner.defineArchive(planned.plan().root(), planned.parameters());
      Map<String, Integer> keyIds = new HashMap<>();
      archive
          .keyIdsByColumnIndex()
          .forEach((index, id) -> keyIds.put(Identifiers.normalize(columns.get(index).name()), id));
      return new DefinedRollup(table, definition, archive.definition().encode(), keyIds);
    } catch (UnsupportedPlanException e) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          ("not supported in a materialized view: %s. Group one table with count, sum, avg, min, max, arg_min,"
                  + " arg_max, stddev, variance, approx_count_distinct, approx_quantile or DISTINCT aggregates, and put the rest in an ordinary view on top")
              .formatted(e.getMessage()),
          e);
    } catch (ArithmeticException | DateTimeException e) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "a constant of the materialized view is invalid or out of range",
          e);
    }
  }

  static void checkArchivedView(
      StatementCaches caches, Execution execution, QueryContext context, TableName view) {
    try {
      String reason =
          planQuery(caches, execution, context, "SELECT * FROM " + view.toSql())
              .plan()
              .unsupportedReason();
      checkSupported(reason == null, String.valueOf(reason));
    } catch (UnsupportedPlanException e) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "not supported in a materialized view with a TTL: %s. Group the table's rows directly, and put the rest in an ordinary view on top"
              .formatted(e.getMessage()),
          e);
    }
  }

  private static PlannedStatement planQuery(
      StatementCaches caches, Execution execution, QueryContext context, String sql) {
    return caches
        .getPlans()
        .planStatement(
            () -> execution,
            context,
            caches.getParser().parseForPlanning(() -> execution, sql),
            List.of());
  }

  /** An expression above the aggregation may need DuckDB, since no partial aggregate holds it. */
  private static RollupDefinition defineColumns(PlannedStatement planned) {
    String reason = planned.plan().unsupportedReason();
    if (reason == null) {
      return RollupDefiner.defineRollup(planned.plan().root(), planned.parameters());
    }
    List<PlanNode> supportedParts = planned.plan().root().listInputs();
    checkSupported(supportedParts.size() == 1, reason);
    try {
      return RollupDefiner.defineRollup(supportedParts.getFirst(), planned.parameters());
    } catch (UnsupportedPlanException _) {
      throw new UnsupportedPlanException(reason);
    }
  }
}
