package dev.lockstep.chaos.record;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.SerializationFailure;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Operation;
import dev.lockstep.chaos.model.Operation.Delete;
import dev.lockstep.chaos.model.Operation.Insert;
import dev.lockstep.chaos.model.Operation.Overwrite;
import dev.lockstep.chaos.model.Row;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import java.io.IOException;
import java.io.StringReader;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.postgresql.PGConnection;

/** Commits one key through the PostgreSQL port, with the manual's recipe for retries. */
final class PostgresWriter {
  private static final int MAX_CONFLICT_COUNT = 3;

  private final Session session;
  private final PostgresClient client;
  private final Commit template;
  private final RandomGenerator random;
  private final String key;

  /** The last execution that may have committed. An earlier one had an earlier base. */
  private Commit candidate;

  private Commit execution;
  private int conflictCount;

  PostgresWriter(Session session, PostgresClient client, Commit template, RandomGenerator random) {
    this.session = session;
    this.client = client;
    this.template = template;
    this.random = random;
    this.key = session.generateName();
    this.candidate = template.withBase(Commit.Base.INTERACTIVE, 0);
    this.execution = candidate;
  }

  /**
   * Repeats the transaction until it commits. Then it may replay it, and send {@code other} with
   * its key.
   */
  void submitCommit(Commit other) {
    long startMicros = session.getTimeMicros();
    Call call = session.retryUntil(random, this::sendTemplate, this::isFinal);
    session.recordEvent(new Submission(key, startMicros, candidate));
    if (call.isSuccess() && random.nextInt(5) == 0) {
      sendTemplate();
      session.recordEvent(
          client
              .sendTransaction(random, statement -> executeCommit(other, statement))
              .toSend(key, /* altered= */ true));
    }
  }

  private boolean isFinal(Call call) {
    return call.hasError("ATTEMPT_DISCARDED")
        ? conflictCount >= MAX_CONFLICT_COUNT
        : !call.isRetryable();
  }

  @CanIgnoreReturnValue
  private Call sendTemplate() {
    Commit previousCandidate = candidate;
    Response response =
        client.sendTransaction(random, statement -> executeCommit(template, statement));
    session.recordEvent(response.toSend(key, /* altered= */ false));
    Call call = response.call();
    // A conflict and a discarded attempt share a SQLSTATE.
    if (call.hasError("ATTEMPT_DISCARDED")
        && !String.valueOf(call.errorMessage()).contains("attempt")) {
      conflictCount++;
      candidate = previousCandidate;
      session.recordEvent(
          new SerializationFailure(new Submission(key, call.startMicros(), execution), call));
    }
    return call;
  }

  private JsonNode executeCommit(Commit commit, Statement statement)
      throws SQLException, IOException {
    statement.execute("SET LOCAL lockstep.idempotency_key = '" + key + "'");
    execution =
        commit.withBase(
            Commit.Base.INTERACTIVE,
            PostgresClient.readNumber(statement, "SELECT lockstep_version()"));
    for (Scan read : commit.reads()) {
      statement.execute(Requests.formatSelect("*", read));
    }
    long insertedRowCount = 0;
    for (Operation operation : commit.operations()) {
      insertedRowCount += executeOperation(operation, statement);
    }
    // Every commit inserts a row of the ledger, but the writes of a replay report no rows.
    boolean isReplay = insertedRowCount == 0;
    if (!isReplay) {
      candidate = execution;
    }
    statement.getConnection().commit();
    String version =
        statement
            .getConnection()
            .unwrap(PGConnection.class)
            .getParameterStatus("lockstep.committed_version");
    return Requests.createObject()
        .put("version", Long.parseLong(requireNonNull(version)))
        .put("replayed", isReplay);
  }

  /** Returns the number of literal rows that the operation inserted. */
  private static long executeOperation(Operation operation, Statement statement)
      throws SQLException, IOException {
    switch (operation) {
      case Insert(Table table, List<Row> rows) -> {
        return insertRows(table, rows, statement);
      }
      case Overwrite(Table table, Filter filter, List<Row> rows) -> {
        deleteRows(table, filter, statement);
        return insertRows(table, rows, statement);
      }
      case Delete(Table table, Filter filter) -> deleteRows(table, filter, statement);
      default -> {
        for (String sql : Requests.listStatements(operation)) {
          statement.execute(sql);
        }
      }
    }
    return 0;
  }

  private static void deleteRows(Table table, Filter filter, Statement statement)
      throws SQLException {
    statement.execute("DELETE FROM " + table + " WHERE " + filter.toSql());
  }

  private static long insertRows(Table table, List<Row> rows, Statement statement)
      throws SQLException, IOException {
    String target = table + " (" + Requests.COLUMN_LIST + ")";
    // A retry must repeat the statement, so the rows choose it.
    if (rows.getFirst().id() % 3 == 0) {
      return statement
          .getConnection()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY %s FROM STDIN (FORMAT csv, NULL 'null'%s)"
                  .formatted(target, table.hasPrimaryKey() ? ", UPSERT" : ""),
              new StringReader(Requests.formatRows(rows, "\n")));
    }
    if (!table.hasPrimaryKey()) {
      return statement.executeUpdate(
          "INSERT INTO %s VALUES (%s)".formatted(target, Requests.formatRows(rows, "), (")));
    }
    Map<Long, Row> lastRowsByKey = new TreeMap<>();
    rows.forEach(
        row ->
            lastRowsByKey.merge(
                row.id(),
                row,
                (earlier, later) ->
                    table.hasLatestBy() && earlier.amount() > later.amount() ? earlier : later));
    return statement.executeUpdate(
        """
        INSERT INTO %s VALUES (%s) ON CONFLICT (id) DO UPDATE
        SET bucket = excluded.bucket, amount = excluded.amount, note = excluded.note
        """
            .formatted(target, Requests.formatRows(lastRowsByKey.values(), "), (")));
  }
}
