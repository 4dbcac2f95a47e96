package dev.lockstep.chaos.record;

import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.Event.Abandonment;
import dev.lockstep.chaos.history.Event.Send;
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
import dev.lockstep.client.Committed;
import dev.lockstep.client.LockstepClient;
import dev.lockstep.client.Query;
import dev.lockstep.client.Transaction;
import dev.lockstep.common.LockstepException;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.staging.RowSource;
import java.util.List;
import java.util.random.RandomGenerator;

/** Commits through the Java client, which uploads to the object store itself. */
final class JavaWriter implements AutoCloseable {
  private static final String NODE_NAME = "java-client";

  private final Session session;
  private final HttpWriter httpWriter;
  private final LockstepClient client;

  JavaWriter(Session session, HttpWriter httpWriter) {
    this.session = session;
    this.httpWriter = httpWriter;
    this.client = LockstepClient.create(session.getConfig().client());
  }

  /** Commits {@code template}, with the base version that the client chooses. */
  void submitCommit(Commit template, RandomGenerator random) {
    String key = session.generateName();
    long startMicros = session.getTimeMicros();
    try (Transaction transaction = (Transaction) client.beginTransaction(key)) {
      Commit commit =
          template.base() == Commit.Base.NUMERIC
              ? new Commit(
                  Commit.Base.NUMERIC,
                  transaction.getBaseVersion(),
                  template.operations(),
                  template.reads())
              : Commit.forLatest(template.operations());
      session.recordEvent(new Submission(key, startMicros, commit));
      if (commit.base() == Commit.Base.LATEST) {
        transaction.declareNoReads();
      }
      stageCommit(commit, transaction);
      Committed committed = transaction.commit();
      Call call = new Call(NODE_NAME, startMicros, session.getTimeMicros(), null, null);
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
    Call call =
        new Call(
            NODE_NAME,
            startMicros,
            session.getTimeMicros(),
            error.getCode().name(),
            error.getMessage());
    session.recordEvent(new Send(key, call, false, 0, false));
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
        case Delete(_, Filter filter) -> transaction.delete(name, filter.toSql());
        default -> Requests.listStatements(operation).forEach(transaction::executeSql);
      }
    }
  }

  private static RowSource createSource(List<Row> rows) {
    return MemoryRows.of(Row.COLUMNS, rows.stream().map(Row::toValues).toList());
  }
}
