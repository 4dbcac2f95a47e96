package dev.lockstep.query.bind;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.sql.name.ShortName;
import dev.lockstep.query.sql.template.Arguments;
import dev.lockstep.query.sql.template.Fragment;
import dev.lockstep.query.sql.template.Template;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Asks DuckDB how it binds a statement over empty tables. */
record BindingProbes(Execution execution, ExposedRelations exposedRelations) {
  Fragment resolveShortNames(
      Template template, Arguments arguments, List<BoundStatement.Renderer> relations) {
    return ShortName.resolveNames(
        template.body(),
        body -> {
          // At a parameter without a value, DuckDB would stop binding and report no error.
          String sql =
              HoistedViews.toStatement(
                      subqueries ->
                          body.render(
                              arguments,
                              index -> relations.get(index).render(subqueries),
                              variable ->
                                  variable.render(arguments).startsWith("$")
                                      ? "NULL"
                                      : variable.render(arguments)))
                  .render(BoundScan::renderEmpty);
          List<LockstepException> errors = new ArrayList<>();
          var _ = describeParameters(sql, errors::add);
          return errors.isEmpty();
        });
  }

  boolean canPlan(String sql) {
    try {
      var _ = describeParameters(sql, _ -> {});
      return true;
    } catch (LockstepException e) {
      execution.checkActive();
      if (e.getCode() != ErrorCode.INTERNAL) {
        throw e;
      }
      return false;
    }
  }

  /** Returns no types for invalid {@code sql}. Execution reports the statement's own errors. */
  List<String> describeParameters(String sql, Consumer<LockstepException> errorHandler) {
    try {
      return exposedRelations.isEmpty()
          ? execution.describeParameters(sql)
          : execution.describeSessionParameters(sql);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      errorHandler.accept(e);
      return List.of();
    }
  }
}
