package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

/** A binary COPY, before or during whose transfer another session replaces the table. */
class ConcurrentCopyTest extends EndpointTestBase {
  @Test
  void failsIfTheTypeOfAColumnChanges() throws SQLException {
    assertSqlState("40001", () -> copyDuring("CREATE OR REPLACE TABLE t (amount bigint)"));

    assertThat(query("TABLE t")).isEmpty();
  }

  @Test
  void succeedsIfOnlyOtherColumnsChange() throws Exception {
    copyDuring("CREATE OR REPLACE TABLE t (note text, amount float8)");

    assertThat(query("TABLE t")).containsExactly("null|1500");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsIfATypeHasChangedSinceTheDescription(boolean autoCommit) throws Exception {
    execute("CREATE TABLE t (amount float8)");
    connection.setAutoCommit(autoCommit);
    describeTable();
    try (Connection other = connect("")) {
      execute(other, "CREATE OR REPLACE TABLE t (amount bigint)");
    }

    assertSqlState("40001", () -> copyValue("1500::float8"));

    if (!autoCommit) {
      connection.rollback();
    }
    describeTable();
    copyValue("1500::bigint");
    assertThat(query("TABLE t")).containsExactly("1500");
  }

  @Test
  void ignoresTheDescriptionOfAQueryThatHasRun() throws Exception {
    execute("CREATE TABLE t (amount float8)");
    describeTable();
    assertThat(query("SELECT amount FROM t")).isEmpty();
    execute("CREATE OR REPLACE TABLE t (amount bigint)");

    copyValue("1500::bigint");

    assertThat(query("TABLE t")).containsExactly("1500");
  }

  @Test
  void ignoresAClosedDescriptionFromBeforeTheSessionsOwnDdl() throws Exception {
    execute("CREATE TABLE t (amount float8)");
    describeTable();
    execute("DEALLOCATE ALL");
    copyValue("1500::float8");
    execute("CREATE OR REPLACE TABLE t (amount bigint)");

    copyValue("1500::bigint");

    assertThat(query("TABLE t")).containsExactly("1500");
  }

  @Test
  void ignoresADescribedTypeOfAnotherLength() throws Exception {
    execute("CREATE TABLE t (amount int)");
    describeTable();
    execute("CREATE OR REPLACE TABLE t (amount bigint)");

    assertThatThrownBy(() -> copyValue("7::int")).isInstanceOf(SQLException.class);
    copyValue("1500::bigint");

    assertThat(query("TABLE t")).containsExactly("1500");
  }

  @ParameterizedTest
  @CsvSource({"int, numeric(4), 7::int", "float8, text, 2::float8"})
  void ignoresADescriptionThatTheValuesContradict(String oldType, String newType, String oldValue)
      throws Exception {
    execute("CREATE TABLE t (amount " + oldType + ")");
    describeTable();
    execute("CREATE OR REPLACE TABLE t (amount " + newType + ")");

    assertSqlState("40001", () -> copyValue(oldValue));
    copyValue("1500::" + newType);

    assertThat(query("TABLE t")).containsExactly("1500");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/binary-copy-stays-refused.md",
      withExceptions = SQLException.class)
  void ignoresADescriptionFromBeforeTheSessionsOwnDdl() throws Exception {
    execute("CREATE TABLE t (amount float8)");
    describeTable();
    copyValue("1500::float8");
    execute("CREATE OR REPLACE TABLE t (amount bigint)");

    copyValue("1500::bigint");

    assertThat(query("TABLE t")).containsExactly("1500");
  }

  @Test
  void keepsTheDescriptionAfterDdlOnAnotherTable() throws Exception {
    execute("CREATE TABLE t (amount float8)");
    describeTable();
    execute("DEALLOCATE ALL");
    execute("CREATE TABLE u (n int)");
    try (Connection other = connect("")) {
      execute(other, "CREATE OR REPLACE TABLE t (amount bigint)");
    }

    assertSqlState("40001", () -> copyValue("1500::float8"));
  }

  @Test
  void keepsTheDescriptionOfTextForAValueWithAZeroByte() throws Exception {
    execute("CREATE TABLE t (amount text)");
    describeTable();
    try (Connection other = connect("")) {
      execute(other, "CREATE OR REPLACE TABLE t (amount bigint)");
    }

    assertSqlState("40001", () -> copyValue("decode('6162630065666768', 'hex')"));
  }

  @Test
  void keepsTheDescriptionOfAStatementThatTheDriverCaches() throws Exception {
    execute("CREATE TABLE t (amount float8)");
    try (PreparedStatement cached = connection.prepareStatement("SELECT amount FROM t")) {
      cached.unwrap(PGStatement.class).setPrepareThreshold(-1);
      assertThat(cached.getMetaData().getColumnCount()).isOne();
      execute("CREATE OR REPLACE TABLE t (amount bigint)");

      assertSqlState("40001", () -> copyValue("1500::float8"));
    }
  }

  private void describeTable() throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SELECT amount FROM t")) {
      assertThat(statement.getMetaData().getColumnCount()).isOne();
    }
  }

  private void copyValue(String value) throws SQLException, IOException {
    byte[] data = encodeValue(value);
    getCopyManager(connection)
        .copyIn("COPY t FROM STDIN (FORMAT binary)", new ByteArrayInputStream(data));
  }

  private byte[] encodeValue(String value) throws SQLException, IOException {
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    try (Connection other = connect("")) {
      getCopyManager(other)
          .copyOut("COPY (SELECT %s) TO STDOUT (FORMAT binary)".formatted(value), data);
    }
    return data.toByteArray();
  }

  private static CopyManager getCopyManager(Connection session) throws SQLException {
    return session.unwrap(PGConnection.class).getCopyAPI();
  }

  private void copyDuring(String ddl) throws Exception {
    execute("CREATE TABLE t (amount float8)");
    byte[] data = encodeValue("1500::float8");
    CopyIn copy = getCopyManager(connection).copyIn("COPY t FROM STDIN (FORMAT binary)");
    try (Connection other = connect("")) {
      execute(other, ddl);
    }
    copy.writeToCopy(data, 0, data.length);
    copy.endCopy();
  }
}
