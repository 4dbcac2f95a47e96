package dev.lockstep.server.query;

import dev.lockstep.query.QueryStats;
import dev.lockstep.query.live.LiveRows;
import dev.lockstep.server.auth.Principal;
import dev.lockstep.server.metrics.DatasetMetrics;
import dev.lockstep.server.metrics.RequestHistory;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Reports this node's statements to its logs and metrics. Thread-safe.
 *
 * @param systemTables returns what a caller may see of the cluster
 */
public record StatementRecorder(
    SlowQueryLog slowQueryLog,
    QueryLog queryLog,
    DatasetMetrics metrics,
    RequestHistory history,
    Function<Principal, LiveRows> systemTables) {

  /** Records {@code statement}. {@code dataset} is a guess from its page, and may not exist. */
  void recordStatement(
      Principal principal,
      String sql,
      String dataset,
      long version,
      FinishedStatement statement,
      Predicate<String> isDataset) {
    QueryStats stats = statement.stats();
    queryLog.addStatement(statement, sql);
    if (stats == null) {
      metrics.recordFailure(dataset);
    } else {
      history.recordOutcome(
          RequestHistory.Kind.STATEMENT, HttpURLConnection.HTTP_OK, statement.elapsedNanos());
      metrics.recordSuccess(
          dataset, isDataset, statement.elapsedNanos(), stats.timings().executeCpu().toNanos());
      slowQueryLog.recordStatement(
          principal, sql, version, Duration.ofNanos(statement.elapsedNanos()), stats);
    }
  }
}
