package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class CopyFormatTest extends EndpointTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "FORMAT text",
        "FORMAT csv, HEADER",
        "FORMAT csv, DELIMITER ';', ESCAPE '\\', NULL 'x'",
        "FORMAT binary"
      })
  void loadsItsOwnOutput(String options) throws Exception {
    execute(
        """
    CREATE TABLE source AS
    SELECT s, 1.25 AS n, timestamptz '2026-03-01 08:00Z' AS ts, '\\x00ff'::bytea AS b, '[1]'::json AS j
    FROM unnest(ARRAY['', 'x', '\\N', '\\.', E'a\\tb\\r\\n', '"é",;', NULL]) s;
    CREATE TABLE target AS SELECT * FROM source WITH NO DATA""");
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    assertThat(getCopyManager().copyOut("COPY source TO STDOUT (" + options + ")", output))
        .isEqualTo(7);
    getCopyManager()
        .copyIn(
            "COPY target FROM STDIN (" + options + ")",
            new ByteArrayInputStream(output.toByteArray()));
    assertThat(query("TABLE target")).containsExactlyInAnyOrderElementsOf(query("TABLE source"));
  }

  @ParameterizedTest
  @CsvSource({
    "22P04, 0002",
    "22P04, 0001000000040000",
    "22P04, 00017fffffff",
    "22P04, ffff00",
    "22P03, 00010000000100"
  })
  void loadsNothingFromMalformedBinaryData(String state, String secondRow) throws SQLException {
    execute("CREATE TABLE t (n int)");
    byte[] content =
        HexFormat.of()
            .parseHex(
                "5047434f50590aff0d0a000000000000000000" + "00010000000400000007" + secondRow);
    assertSqlState(
        state,
        () ->
            getCopyManager().copyIn("COPY t FROM STDIN BINARY", new ByteArrayInputStream(content)));
    assertThat(query("TABLE t")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"22P04, a|b^c|", "22P04, a^b|c|", "22P04, a^|b^c^|", "22021, a0b|"})
  void loadsNothingFromTextWithStrayControlCharacter(String state, String pattern)
      throws SQLException {
    execute("CREATE TABLE t (s text)");
    String content = pattern.replace('|', '\n').replace('^', '\r').replace('0', '\0');
    for (String format : new String[] {"text", "csv"}) {
      assertSqlState(
          state,
          () ->
              getCopyManager()
                  .copyIn("COPY t FROM STDIN (FORMAT " + format + ")", new StringReader(content)));
    }
    assertThat(query("TABLE t")).isEmpty();
  }

  private CopyManager getCopyManager() throws SQLException {
    return connection.unwrap(PGConnection.class).getCopyAPI();
  }
}
