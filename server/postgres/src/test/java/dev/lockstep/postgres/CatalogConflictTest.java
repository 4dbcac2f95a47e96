package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogConflictTest extends EndpointTestBase {
  @BeforeEach
  void beginTransaction() throws SQLException {
    execute("CREATE TABLE sink_rows (id int PRIMARY KEY); CREATE TABLE log (id int)");
    connection.setAutoCommit(false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE unrelated (id int)",
        "CREATE SCHEMA unrelated",
        "ALTER TABLE log ADD COLUMN n int",
        "DROP TABLE log"
      })
  void commitsDespiteDdlThatChangesNoResult(String ddl) throws SQLException {
    readMetadata("sink_rows");
    execute("INSERT INTO sink_rows VALUES (1)");
    executeInEngine(ddl);
    connection.commit();

    assertThat(query("TABLE sink_rows")).containsExactly("1");
  }

  @Test
  void commitsMetadataReadersDuringContinuousDdl() throws Exception {
    AtomicBoolean isFinished = new AtomicBoolean();
    AtomicInteger tableCount = new AtomicInteger();
    CompletableFuture<?> creator =
        CompletableFuture.runAsync(
            () -> {
              while (!isFinished.get()) {
                executeInEngine(
                    "CREATE OR REPLACE TABLE other%d (id int)"
                        .formatted(tableCount.incrementAndGet() % 50));
              }
            });
    int rowCount = 0;
    try {
      for (; !creator.isDone() && (rowCount < 20 || tableCount.get() < 20); rowCount++) {
        readDriverMetadata("sink_rows");
        execute("INSERT INTO sink_rows VALUES (%d)".formatted(rowCount));
        connection.commit();
      }
    } finally {
      isFinished.set(true);
      creator.get();
    }

    assertThat(query("TABLE sink_rows")).hasSize(rowCount);
  }

  @Test
  void revalidatesEachQueryWithTheDdlThatPrecededIt() throws SQLException {
    readMetadata("created");
    execute("CREATE TABLE created (id int PRIMARY KEY)");
    readMetadata("created");
    execute("INSERT INTO created VALUES (1); ALTER TABLE created ADD COLUMN n int");
    readMetadata("created");
    executeInEngine("CREATE TABLE unrelated (id int)");
    connection.commit();

    assertThat(query("TABLE created")).containsExactly("1|null");
  }

  @Test
  void commitsAfterDescribingCatalogQuery() throws SQLException {
    execute("INSERT INTO log VALUES (1)");
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT tablename FROM pg_tables WHERE tablename = ?")) {
      assertThat(statement.getMetaData().getColumnCount()).isOne();
    }
    executeInEngine("CREATE TABLE unrelated (id int)");
    connection.commit();

    assertThat(query("TABLE log")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE sink_rows ADD COLUMN n int",
        "DROP TABLE sink_rows",
        "CREATE TABLE sink2rows (id int)"
      })
  void refusesCommitAfterDdlThatChangesResult(String ddl) throws SQLException {
    readDriverMetadata("sink_rows");
    execute("INSERT INTO log VALUES (1)");
    executeInEngine(ddl);

    assertSqlState("40001", connection::commit);
    assertThat(query("TABLE log")).isEmpty();
  }

  @Test
  void refusesCommitAfterDdlThatChangesResultWithoutScope() throws SQLException {
    assertThat(query("SELECT 1 FROM pg_tables WHERE tablename = 'awaited'")).isEmpty();
    execute("INSERT INTO log VALUES (1)");
    executeInEngine("CREATE TABLE awaited (id int)");

    assertSqlState("40001", connection::commit);
  }

  @Test
  void checksRowsAfterRevalidation() throws SQLException {
    readMetadata("sink_rows");
    execute("INSERT INTO sink_rows VALUES (1)");
    executeInEngine("INSERT INTO sink_rows VALUES (1)");
    executeInEngine("CREATE TABLE unrelated (id int)");

    assertSqlState("40001", connection::commit);
  }

  @Test
  void refusesResultThatIsEqualOnlyUnderLaterSettings() throws SQLException {
    execute("SET application_name = 'late'");
    assertThat(
            query("SELECT 1 FROM pg_tables WHERE tablename = current_setting('application_name')"))
        .isEmpty();
    execute("SET application_name = 'absent'; INSERT INTO log VALUES (1)");
    executeInEngine("CREATE TABLE late (id int)");

    assertSqlState("40001", connection::commit);
  }

  /** The last query has no scope, and so needs revalidation. */
  private void readMetadata(String table) throws SQLException {
    readDriverMetadata(table);
    query(
        "SELECT column_name FROM information_schema.columns WHERE table_schema = ? AND table_name = ? ORDER BY 1",
        dataset,
        table);
  }

  private void readDriverMetadata(String table) throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    readRows(metadata.getTables(null, dataset, table, null));
    readRows(metadata.getPrimaryKeys(null, dataset, table));
    readRows(metadata.getColumns(null, dataset, table, null));
  }
}
