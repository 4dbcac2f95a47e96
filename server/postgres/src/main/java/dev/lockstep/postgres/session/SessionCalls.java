package dev.lockstep.postgres.session;

import com.google.common.collect.Lists;
import dev.lockstep.postgres.catalog.CatalogQuery;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.server.NodeServices;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.proto.StatementInfo;
import dev.lockstep.sql.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Executes the system functions that have side effects. In the engine each returns a struct with
 * its name and arguments, which is executed here when its row is read.
 */
record SessionCalls(
    NodeServices services, Principal principal, Settings settings, TransactionBlock block) {
  private static final String SET_CONFIG_TYPE =
      "STRUCT(lockstep_setting VARCHAR, new_value VARCHAR, is_local BOOLEAN)";
  private static final String CANCEL_TYPE =
      "STRUCT(lockstep_cancelled_pid INTEGER, ends_session BOOLEAN)";

  /** Returns {@code column} with the result type of its call, if it has one. */
  static ResultColumn describeColumn(ResultColumn column) {
    return switch (column.type()) {
      case SET_CONFIG_TYPE -> new ResultColumn(column.name(), "VARCHAR");
      case CANCEL_TYPE -> new ResultColumn(column.name(), "BOOLEAN");
      default -> column;
    };
  }

  /** Returns {@code rows} with the results of the calls. */
  Rows executeCalls(CatalogQuery query, Rows rows) {
    List<ResultColumn> columns = rows.columns();
    if (columns.stream().filter(column -> !describeColumn(column).equals(column)).count()
        != query.sideEffectCount()) {
      rows.closer().run();
      throw SqlState.FEATURE_NOT_SUPPORTED.createError(
          "a call of set_config, pg_cancel_backend or pg_terminate_backend must be a column of the result by itself");
    }
    return query.sideEffectCount() == 0
        ? rows
        : new Rows(
            Lists.transform(columns, SessionCalls::describeColumn),
            () -> readRow(rows),
            rows.closer());
  }

  private @Nullable List<@Nullable Object> readRow(Rows rows) {
    List<@Nullable Object> row = rows.reader().get();
    if (row == null) {
      return null;
    }
    List<@Nullable Object> results = new ArrayList<>(row);
    for (int index = 0; index < row.size(); index++) {
      if (row.get(index) instanceof Map<?, ?> call) {
        results.set(
            index,
            switch (rows.columns().get(index).type()) {
              case SET_CONFIG_TYPE -> assignSetting(call);
              case CANCEL_TYPE ->
                  call.get("lockstep_cancelled_pid") instanceof Integer processId
                      ? cancelStatement(
                          processId, call.get("ends_session") instanceof Boolean ends && ends)
                      : null;
              default -> call;
            });
      }
    }
    return results;
  }

  private String assignSetting(Map<?, ?> call) {
    Setting setting = Setting.fromName(String.valueOf(call.get("lockstep_setting")));
    block.assignSetting(
        setting,
        (String) call.get("new_value"),
        call.get("is_local") instanceof Boolean isLocal && isLocal);
    return settings.getValue(setting);
  }

  private boolean cancelStatement(int processId, boolean terminatesSession) {
    boolean isCancelled = false;
    for (StatementInfo statement : listStatements()) {
      isCancelled |=
          statement.getProcessId() == processId
              && services
                  .clusterStatements()
                  .cancelStatement(principal, statement.getId(), terminatesSession);
    }
    return isCancelled;
  }

  /** Returns the statements of all nodes. One without a session gets a negative process id. */
  List<StatementInfo> listStatements() {
    return services.clusterStatements().listStatements(principal).statements().stream()
        .map(
            statement ->
                statement.getProcessId() != 0
                    ? statement
                    : statement.toBuilder()
                        .setProcessId(statement.getId().hashCode() | Integer.MIN_VALUE)
                        .build())
        .toList();
  }
}
