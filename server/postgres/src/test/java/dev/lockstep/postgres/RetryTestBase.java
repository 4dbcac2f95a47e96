package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RequestFingerprints;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.postgresql.PGConnection;

/** Runs jobs under an idempotency key, each time on a new connection. */
abstract class RetryTestBase extends EndpointTestBase {
  interface Job {
    void runJob(Connection client) throws Exception;
  }

  @BeforeEach
  void createTables() throws SQLException {
    execute(
        """
        CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 100);
        CREATE TABLE log (id int); CREATE TABLE times (ts timestamptz)""");
  }

  Connection connectWithKey() throws SQLException {
    return connect("options=-c%20lockstep.idempotency_key=" + dataset);
  }

  static String getCommittedVersion(Connection client) throws SQLException {
    return query(client, "SHOW lockstep.committed_version").getFirst();
  }

  /** Returns the committed version. */
  String runWithKey(Job job) throws Exception {
    try (Connection client = connectWithKey()) {
      job.runJob(client);
      return getCommittedVersion(client);
    }
  }

  /** Sends each statement by itself. The data of a COPY is the row 7. */
  static Job createJob(String script) {
    return client -> {
      for (String sql : script.split("; ", -1)) {
        if (sql.startsWith("COPY")) {
          client.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader("7\n"));
        } else {
          execute(client, sql);
        }
      }
    };
  }

  void assertReplays(Job job) throws Exception {
    assertThat(runWithKey(job)).isNotEmpty().isEqualTo(runWithKey(job));
  }

  /** Commits as an earlier release does, whose outcomes have no {@code now()}. */
  void commitWithoutStartTime(String... statements) {
    List<Operation> operations = Stream.of(statements).map(this::createOperation).toList();
    var _ =
        endpoint
            .node()
            .getServices()
            .transactions()
            .commit(
                new CommitRequest(
                        dataset,
                        BaseVersion.LATEST,
                        "",
                        operations,
                        List.of(),
                        DatasetRights.ALL,
                        null)
                    .withWritesFingerprint(RequestFingerprints.computeForWrites(operations)));
  }

  Operation createOperation(String sql) {
    return new Operation.Sql(sql, List.of(), new Operation.SqlOptions(dataset, true, null));
  }
}
