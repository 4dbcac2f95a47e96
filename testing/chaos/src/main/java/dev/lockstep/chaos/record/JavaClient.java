package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Abandonment;
import dev.lockstep.chaos.history.Event.Send;
import dev.lockstep.chaos.history.Event.Submission;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Operation;
import dev.lockstep.chaos.model.Operation.Delete;
import dev.lockstep.chaos.model.Operation.Import;
import dev.lockstep.chaos.model.Operation.Insert;
import dev.lockstep.chaos.model.Operation.Overwrite;
import dev.lockstep.chaos.model.Row;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import dev.lockstep.client.Committed;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.QueryResult;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.LockstepException;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.staging.RowSource;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Reads and commits through the Java client, which uploads to the object store itself. */
final class JavaClient implements AutoCloseable {
  private static final String NODE_NAME = "java-client";
  private static final JsonMapper MAPPER = new JsonMapper();

  private final Session session;
  private final HttpWriter httpWriter;
  private final LockstepClient client;

  JavaClient(Session session, HttpWriter httpWriter) {
    this.session = session;
    this.httpWriter = httpWriter;
    this.client = LockstepClient.create(session.getConfig().client());
  }

  Response readPage(Selector selector, List<String> statements) {
    Query query = Query.of(statements.getFirst());
    for (String sql : statements.subList(1, statements.size())) {
      query = query.withStatement(sql);
    }
    long startMicros = session.getTimeMicros();
    try {
      QueryResult result =
          client.query(
              switch (selector.kind()) {
                case LATEST, STALE -> query;
                case MIN_VERSION -> query.atMinVersion(selector.version());
                case VERSION -> query.atVersion(selector.version());
                case PIN -> query.atPin(selector.argument());
                case TAG -> query.atTag(selector.argument());
                case TIMESTAMP -> query.atTimestamp(Instant.parse(selector.argument()));
              });
      return new Response(
          session.endCall(NODE_NAME, startMicros),
          MAPPER.valueToTree(Map.of("version", result.version(), "results", result.results())));
    } catch (LockstepException e) {
      return createFailure(startMicros, e);
    }
  }

  /** Commits {@code template}, with the base version that the client chooses. */
  void submitCommit(Commit template, RandomGenerator random) {
    String key = session.generateName();
    long startMicros = session.getTimeMicros();
    try (Transaction transaction = (Transaction) client.beginTransaction(key)) {
      Commit commit =
          template.base() == Commit.Base.NUMERIC
              ? template.withBase(Commit.Base.NUMERIC, transaction.getBaseVersion())
              : Commit.forLatest(template.operations());
      session.recordEvent(new Submission(key, startMicros, commit));
      if (commit.base() == Commit.Base.LATEST) {
        transaction.declareNoReads();
      }
      stageCommit(commit, transaction);
      Committed committed = transaction.commit();
      Call call = session.endCall(NODE_NAME, startMicros);
      session.recordEvent(new Send(key, call, false, committed.version(), committed.replayed()));
    } catch (LockstepException e) {
      recordFailure(key, startMicros, e);
      httpWriter.waitUntilResolved(key, random);
    }
  }

  /**
   * Uploads {@code abandoned} and stops as a killed process would. Once the cluster has freed the
   * key, commits {@code replacement} with it.
   */
  void abandonAttempt(Commit abandoned, Commit replacement, RandomGenerator random) {
    String key = session.generateName();
    long startMicros = session.getTimeMicros();
    // Closing the client, but not the transaction, ends the renewals and tells the cluster nothing.
    try (LockstepClient dyingClient = LockstepClient.create(session.getConfig().client())) {
      Transaction transaction = (Transaction) dyingClient.beginTransaction(key);
      stageCommit(abandoned, transaction);
      // A query in the transaction forces the upload.
      transaction.query(Query.of("SELECT 1"));
    } catch (LockstepException e) {
      recordFailure(key, startMicros, e);
    }
    session.recordEvent(new Abandonment(key, session.getTimeMicros()));
    if (httpWriter.waitUntilResolved(key, random).state().equals("absent")) {
      httpWriter.submitCommit(key, replacement, random);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private void recordFailure(String key, long startMicros, LockstepException error) {
    session.recordEvent(createFailure(startMicros, error).toSend(key, /* altered= */ false));
  }

  private Response createFailure(long startMicros, LockstepException error) {
    return Response.forFailure(
        session.failCall(NODE_NAME, startMicros, error.getCode().name(), error.getMessage()));
  }

  private static void stageCommit(Commit commit, Transaction transaction) {
    for (Scan read : commit.reads()) {
      transaction.declareRead(read.table().toString(), read.filter().toSql());
    }
    for (Operation operation : commit.operations()) {
      String name = operation.table().toString();
      switch (operation) {
        case Insert(Table table, List<Row> rows) when table.hasPrimaryKey() ->
            transaction.upsert(name, createSource(rows));
        case Insert(_, List<Row> rows) -> transaction.append(name, createSource(rows));
        case Overwrite(_, Filter filter, List<Row> rows) ->
            transaction.overwrite(name, filter.toSql(), createSource(rows));
        case Import(_, String uri, _) -> transaction.importFiles(name, List.of(uri));
        case Delete(_, Filter filter) -> transaction.delete(name, filter.toSql());
        default -> Requests.listStatements(operation).forEach(transaction::executeSql);
      }
    }
  }

  private static RowSource createSource(List<Row> rows) {
    return MemoryRows.of(Row.COLUMNS, rows.stream().map(Row::toValues).toList());
  }
}
