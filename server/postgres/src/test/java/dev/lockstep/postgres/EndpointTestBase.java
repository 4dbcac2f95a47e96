package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Joiner;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.transaction.BaseVersion;
import dev.lockstep.transaction.CommitRequest;
import dev.lockstep.transaction.CommitResult;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One node for a test class, and one pgjdbc connection and one empty dataset for each test. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class EndpointTestBase {
  TestNodes nodes;
  TestNodes.Endpoint endpoint;
  Connection connection;

  /** The default dataset of {@link #connect}. */
  String dataset;

  private int datasetCount;

  @BeforeAll
  void startNode(@TempDir Path directory) {
    nodes = new TestNodes(directory);
    endpoint = nodes.startNode();
  }

  @AfterAll
  void stopNodes() {
    nodes.close();
  }

  @BeforeEach
  void createDataset() throws SQLException {
    dataset = "d" + ++datasetCount;
    connection = connect("");
    execute("CREATE SCHEMA " + dataset);
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  Connection connect(String options) throws SQLException {
    return endpoint.connect(TestNodes.ADMIN_TOKEN, "currentSchema=" + dataset + "&" + options);
  }

  int execute(String sql) throws SQLException {
    return execute(connection, sql);
  }

  /** Returns the row count in the command tag. */
  static int execute(Connection target, String sql) throws SQLException {
    try (Statement statement = target.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }

  /** Commits {@code sql} as the HTTP API does, without the checks of the PostgreSQL dialect. */
  void executeInEngine(String sql) {
    var _ =
        commitOperation(
            new Operation.Sql(sql, List.of(), new Operation.SqlOptions(dataset, true, null)));
  }

  void executeOnPort(boolean isTranslated, String sql) throws SQLException {
    if (isTranslated) {
      execute(sql);
    } else {
      executeInEngine(sql);
    }
  }

  /** Like {@link #query}, but runs {@code sql} as the HTTP API does. */
  List<String> queryInEngine(String sql) {
    return readSnapshot(
        snapshot -> {
          QueryContext context =
              QueryContext.builder(snapshot, AccessPolicy.ALLOW_ALL)
                  .setDefaultDataset(dataset)
                  .build();
          return endpoint
              .node()
              .getServices()
              .engine()
              .execute(context, sql, List.of())
              .readAllRows()
              .stream()
              .map(row -> Joiner.on('|').useForNull("null").join(row))
              .toList();
        });
  }

  <T> T readSnapshot(Function<Snapshot, T> reader) {
    try (SnapshotLease lease =
        endpoint.node().getServices().resolver().openSnapshot(new VersionSelector.Latest())) {
      return reader.apply(lease.getSnapshot());
    }
  }

  CommitResult commitOperation(Operation operation) {
    return endpoint
        .node()
        .getServices()
        .transactions()
        .commit(
            new CommitRequest(
                UUID.randomUUID().toString(),
                BaseVersion.LATEST,
                "",
                List.of(operation),
                List.of(),
                DatasetRights.ALL,
                null));
  }

  List<String> query(String sql, Object... parameters) throws SQLException {
    return query(connection, sql, parameters);
  }

  /** Returns each row as its values, separated by {@code |}. */
  static List<String> query(Connection target, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = target.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      return readRows(statement.executeQuery());
    }
  }

  /** Reads the columns with {@code labels}, or all columns if there are none. */
  static List<String> readRows(ResultSet result, String... labels) throws SQLException {
    try (result) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        List<String> values = new ArrayList<>();
        int columnCount =
            labels.length == 0 ? result.getMetaData().getColumnCount() : labels.length;
        for (int index = 0; index < columnCount; index++) {
          values.add(
              labels.length == 0 ? result.getString(index + 1) : result.getString(labels[index]));
        }
        rows.add(String.join("|", values));
      }
      return rows;
    }
  }

  static void assertSqlState(String expectedState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expectedState));
  }
}
