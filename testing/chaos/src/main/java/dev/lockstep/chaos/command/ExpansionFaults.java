package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.postgresql.PGStatement;

/**
 * Sends requests that are within the limits of a request, but whose results, expansions or stored
 * forms would fill a heap of 1 GiB. Each method returns a description.
 */
record ExpansionFaults(FaultDataset dataset) {
  private static final Duration PREPARATION_TIMEOUT = Duration.ofMinutes(5);

  /** Sends a diff of 400 MB, a long parameter used 300 times, and a long view named 900 times. */
  String sendExpandingReads() throws IOException, InterruptedException {
    String table = dataset.name() + ".documents";
    String view = dataset.name() + ".long_view";
    dataset.commitSql("CREATE TABLE " + table + " (id BIGINT, body VARCHAR)");
    long version =
        dataset.commitSql(
            "CREATE VIEW %s AS SELECT length('%s') AS n".formatted(view, "x".repeat(1_000_000)));
    for (int start = 0; start < 100_000; start += 10_000) {
      dataset.commitSql(
          "INSERT INTO %s SELECT i, repeat(md5(i::TEXT), 128) FROM range(%d, %d) r(i)"
              .formatted(table, start, start + 10_000));
    }
    String diffPath = "/v1/diff?from_version=%d&table=%s&limit=100000".formatted(version, table);
    FaultDataset.checkSuccessOrLimit(
        dataset.sendRequest(dataset.createRequest("GET", diffPath, Map.of())), diffPath);
    sendQuery(
        "SELECT " + String.join(" + ", Collections.nCopies(300, "length($1)")),
        List.of("x".repeat(5_000_000)));
    sendQuery(
        String.join(" UNION ALL ", Collections.nCopies(900, "SELECT * FROM " + view)), List.of());
    return dataset.dropDataset();
  }

  private void sendQuery(String sql, List<String> parameters)
      throws IOException, InterruptedException {
    FaultDataset.checkSuccessOrLimit(
        dataset.sendRequest(
            dataset.createRequest(
                "POST", "/v1/query", Map.of("sql", sql, "parameters", parameters))),
        sql);
  }

  /** Creates 30 views of 1 MB and of 4 MB, and then commits rows to their dataset. */
  String createLongViews() throws IOException, InterruptedException {
    String table = dataset.name() + ".v1_rows";
    dataset.commitSql("CREATE TABLE " + table + " (id BIGINT)");
    for (int index = 0; index < 30; index++) {
      String sql =
          "CREATE VIEW %s.v%d AS SELECT length('%s') AS n"
              .formatted(dataset.name(), index, "x".repeat(index % 2 == 0 ? 1_000_000 : 4_000_000));
      FaultDataset.checkSuccessOrLimit(dataset.sendSql(sql), sql);
    }
    for (int index = 0; index < 20; index++) {
      dataset.commitSql("INSERT INTO " + table + " VALUES (1)");
    }
    dataset.checkNumber("SELECT count(*) FROM " + table, 20);
    return dataset.dropDataset();
  }

  /** Commits 45 deletes of 50,000 ids each, whose predicates compaction must then apply. */
  String deleteLongLists() throws IOException, InterruptedException {
    String table = dataset.name() + ".events";
    dataset.commitSql(
        "CREATE TABLE %s AS SELECT i AS id, md5(i::TEXT) AS payload FROM range(4000000) r(i)"
            .formatted(table));
    for (int offset = 0; offset < 45; offset++) {
      int firstId = offset;
      dataset.commitSql(
          IntStream.range(0, 50_000)
              .mapToObj(index -> Integer.toString(firstId + 79 * index))
              .collect(joining(",", "DELETE FROM " + table + " WHERE id IN (", ")")));
    }
    dataset.checkNumber("SELECT count(*) FROM " + table, 4_000_000 - 45 * 50_000);
    return dataset.dropDataset();
  }

  /** Prepares statements of 61 KB in one session, until they exceed its limit. */
  static String prepareManyStatements(Connection connection)
      throws IOException, InterruptedException, SQLException {
    // The driver deallocates a statement that is closed or unreachable.
    List<PreparedStatement> statements = new ArrayList<>();
    try (connection) {
      Polling.waitUntil(
          "the session reaches a limit",
          PREPARATION_TIMEOUT,
          () -> prepareUntilRefused(connection, statements));
    }
    return statements.size() + " statements";
  }

  /** Returns false after an error of the class "insufficient resources", which is retryable. */
  private static boolean prepareUntilRefused(
      Connection connection, List<PreparedStatement> statements) {
    String padding = "x".repeat(61_000);
    try {
      while (true) {
        PreparedStatement statement =
            connection.prepareStatement("SELECT %d /* %s */".formatted(statements.size(), padding));
        statements.add(statement);
        statement.unwrap(PGStatement.class).setPrepareThreshold(1);
        statement.execute();
      }
    } catch (SQLException e) {
      String state = String.valueOf(e.getSQLState());
      checkState(state.matches("5[34]..."), "a statement got %s", e);
      return state.startsWith("54");
    }
  }
}
