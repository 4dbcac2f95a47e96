package dev.lockstep.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;

class CopyTest extends EndpointTestBase {
  private CopyManager copier;

  @BeforeEach
  void createTable() throws SQLException {
    copier = connection.unwrap(PGConnection.class).getCopyAPI();
    execute("CREATE TABLE t (id BIGINT NOT NULL, name VARCHAR, data BLOB)");
  }

  /** Sends {@code data} in messages of three bytes, which split rows and characters. */
  private long copy(String sql, String data) throws SQLException, IOException {
    return copier.copyIn(sql, new ByteArrayInputStream(data.getBytes(UTF_8)), 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1\ta\\.\n2\tb\n", "1\ta\\.\n", "1\ta\\.b\n", "1\t\\.\n"})
  void refusesAnEndMarkerWithinALine(String data) throws Exception {
    assertThatThrownBy(() -> copy("COPY t (id, name) FROM STDIN", data))
        .hasMessageContaining("COPY line 1: the end-of-data marker");
    assertThat(query("TABLE t")).isEmpty();
  }

  @Test
  void loadsABackslashBeforeAPeriod() throws Exception {
    copy("COPY t (id, name) FROM STDIN", "1\ta\\\\.\n");
    copy("COPY t (id, name) FROM STDIN CSV", "2,a\\.\n");

    assertThat(query("SELECT name FROM t")).containsExactly("a\\.", "a\\.");
  }

  @Test
  void loadsTheTextFormat() throws Exception {
    long rowCount =
        copy(
            "COPY t FROM STDIN",
            "1\ta\\tb\\\\N\\101\\x42😀\t\\\\x00ff\n2\t\\N\tabcd\r\n3\t\t\\N\n\\.\n");

    assertThat(rowCount).isEqualTo(3);
    assertThat(query("SELECT id, name, hex(data) FROM t ORDER BY id"))
        .containsExactly("1|a\tb\\NAB😀|00FF", "2|null|61626364", "3||null");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"(FORMAT csv, HEADER, DELIMITER ';')", "WITH CSV HEADER DELIMITER AS E'\\073'"})
  void loadsCsv(String options) throws Exception {
    copy(
        "COPY t (NAME, id) FROM STDIN " + options,
        "\uFEFFname;id\r\n\"a;\"\"b\nc\";1\r\n;2\r\n\"\";3");

    assertThat(query("SELECT id, name FROM t ORDER BY id"))
        .containsExactly("1|a;\"b\nc", "2|null", "3|");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      x,b     | COPY line 2: column 'id'
      2       | COPY line 2: missing data for column 'name'
      2,b,c   | COPY line 2: extra data
      2,"b    | COPY line 2: a quoted field has no closing quote
      ,b      | COPY line 2: column 'id' is NOT NULL
      \\.     | COPY line 2: data follows the end-of-data marker
      """)
  void namesTheLineOfBadDataAndLoadsNothing(String line, String expectedMessage) throws Exception {
    assertThatThrownBy(() -> copy("COPY t (id, name) FROM STDIN CSV", "1,a\n" + line + "\n3,c\n"))
        .hasMessageContaining(expectedMessage);

    assertThat(query("SELECT * FROM t")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"text", "csv", "binary"})
  void loadsItsOwnOutputOfInfiniteDatesAndTimestamps(String format) throws Exception {
    execute(
        """
        CREATE TABLE periods (day date, wall_time timestamp, instant timestamptz);
        CREATE TABLE copies AS TABLE periods;
        INSERT INTO periods VALUES ('infinity', 'infinity', 'infinity'), ('-infinity', '-infinity', '-infinity')""");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    copier.copyOut("COPY periods TO STDOUT (FORMAT %s)".formatted(format), output);

    copier.copyIn(
        "COPY copies FROM STDIN (FORMAT %s)".formatted(format),
        new ByteArrayInputStream(output.toByteArray()));

    assertThat(query("SELECT * FROM copies ORDER BY day"))
        .containsExactly("-infinity|-infinity|-infinity", "infinity|infinity|infinity");
    assertThat(
            query("SELECT day FROM copies WHERE instant = 'infinity' AND wall_time = 'infinity'"))
        .containsExactly("infinity");
  }

  @Test
  void replacesRowsOnlyOnRequest() throws Exception {
    execute("CREATE TABLE keyed (id BIGINT PRIMARY KEY, name VARCHAR)");
    copy("COPY keyed FROM STDIN CSV", "1,a\n");

    assertSqlState("23505", () -> copy("COPY keyed FROM STDIN CSV", "1,b\n2,b\n"));
    assertSqlState("23505", () -> copy("COPY keyed FROM STDIN CSV", "2,b\n2,c\n"));
    assertThat(query("SELECT * FROM keyed")).containsExactly("1|a");

    copy("COPY keyed FROM STDIN (FORMAT csv, UPSERT)", "1,b\n2,b\n");
    assertThat(query("SELECT * FROM keyed ORDER BY id")).containsExactly("1|b", "2|b");
  }

  @Test
  void conflictsOnlyWithAConcurrentInsertOfTheSameKey() throws Exception {
    execute("CREATE TABLE keyed (id BIGINT PRIMARY KEY, name VARCHAR)");
    try (Connection other = connect("")) {
      execute("BEGIN");
      copy("COPY keyed FROM STDIN CSV", "1,copied\n");
      execute(other, "INSERT INTO keyed VALUES (2, 'inserted')");
      execute("COMMIT; BEGIN");
      copy("COPY keyed FROM STDIN CSV", "3,copied\n");
      execute(other, "INSERT INTO keyed VALUES (3, 'inserted')");

      assertSqlState("40001", () -> execute("COMMIT"));
    }
    assertThat(query("SELECT name FROM keyed ORDER BY id"))
        .containsExactly("copied", "inserted", "inserted");
  }

  @Test
  void belongsToTheTransaction() throws Exception {
    execute("BEGIN; CREATE TABLE created (id BIGINT)");
    copy("COPY created FROM STDIN", "1\n");
    copy("COPY t (id) FROM STDIN", "2\n");
    assertThat(query("SELECT created.id, t.id FROM created, t")).containsExactly("1|2");

    execute("ROLLBACK");

    assertThat(query("SELECT * FROM t")).isEmpty();
  }

  @Test
  void discardsAnAbortedCopyAndItsFile() throws Exception {
    CopyIn copy = copier.copyIn("COPY t (id) FROM STDIN");
    copy.writeToCopy("1\n".getBytes(UTF_8), 0, 2);

    copy.cancelCopy();

    assertThat(copy("COPY t FROM STDIN", "")).isZero();
    assertThat(query("SELECT * FROM t")).isEmpty();
    assertThat(endpoint.node().getServices().uploadDirectory()).isEmptyDirectory();
  }
}
