package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

/** Parameters and COPY fields. testing/postgresql compares many more with a PostgreSQL server. */
final class ValueInputTest extends EndpointTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TIMESTAMP    | 2026-03-01 08:00:00+02  | 2026-03-01 08:00:00
          TIMESTAMPTZ  | 2026-07-01 12:00        | 2026-07-01 12:00:00+02
          TIMESTAMPTZ  | 2026-07-01 12:00:00 BST | 2026-07-01 13:00:00+02
          TIMESTAMPTZ  | 2026-10-25 02:30        | 2026-10-25 02:30:00+01
          DATE         | 01-02-26                | 2026-01-02
          DECIMAL(4,2) | 1.005                   | 1.01
          BYTEA        | \\xde adbeef            | \\xdeadbeef
          """)
  void copiesFieldsInTheSessionTimeZone(String type, String field, String expected)
      throws Exception {
    execute("SET TIME ZONE 'europe/berlin'");
    copyField(type, field);
    assertThat(query("SELECT v FROM t")).containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "INTEGER, 1.0, 22P02",
    "SMALLINT, 32768, 22003",
    "'DECIMAL(4,2)', 99.995, 22003",
    "DATE, 2026-02-30, 22008",
    "TIMESTAMP, 1772345730, 22007"
  })
  void refusesInvalidFields(String type, String field, String expectedState) {
    assertSqlState(expectedState, () -> copyField(type, field));
  }

  @ParameterizedTest
  @CsvSource({
    "-7, <-07>+07, 05:00:00-07",
    "utc+2, UTC+2, 10:00:00-02",
    "5.5, <+05:30>-05:30, 17:30:00+05:30"
  })
  void readsOffsetsAsTimeZones(String zone, String expectedName, String expectedTime)
      throws SQLException {
    execute("SET TIME ZONE '" + zone + "'");
    assertThat(query("SHOW TIME ZONE")).containsExactly(expectedName);
    assertThat(query("SELECT TIMESTAMPTZ '2026-07-01 12:00:00Z'"))
        .containsExactly("2026-07-01 " + expectedTime);
  }

  @Test
  void refusesQuotesInsideAnArrayElement() throws SQLException {
    String sql = "SELECT array_to_string(?::text[], '/')";
    assertThat(query(sql, "{ \"a, b\" , c d,e\\\"f,\"\"}")).containsExactly("a, b/c d/e\"f/");
    for (String text : List.of("{\"a\":1}", "{a\"b\"}", "{\"a\"\"b\"}", "{\"a\"\\b}")) {
      assertSqlState("22P02", () -> query(sql, text));
    }
  }

  @Test
  void keepsControlCharactersAtTheEndsOfAnArrayElement() throws SQLException {
    String sql = "SELECT array_to_string(?::text[], '/')";

    assertThat(query(sql, "{\u001d01,\ta\u001f }")).containsExactly("\u001d01/a\u001f");
    assertThat(query(sql, "{\u0001}")).containsExactly("\u0001");
  }

  @Test
  void addsTheFieldsOfAnEpochInPostgresOrder() throws SQLException {
    assertThat(query("SELECT date_part('epoch', '1 year 2 months 3 days 04:05:06.789'::interval)"))
        .containsExactly("37015506.789000005");
  }

  @Test
  void ignoresTheOffsetThatSetDateAppends() throws SQLException {
    Date date = Date.valueOf("2026-07-01");
    insertParameter("DATE", date);
    assertThat(query("SELECT v FROM t WHERE v = ?", date)).containsExactly("2026-07-01");
  }

  @Test
  void keepsEveryDigitOfADecimalParameter() throws SQLException {
    BigDecimal value = new BigDecimal("1234567890123456789.12345678900000000000000");
    insertParameter("DECIMAL(38,10)", value);
    assertThat(query("SELECT v FROM t")).containsExactly("1234567890123456789.1234567890");
    assertThat(query("SELECT ?", value.add(value.ulp())))
        .containsExactly("1234567890123456789.12345678900000000000001");
  }

  private void insertParameter(String type, Object value) throws SQLException {
    execute("CREATE TABLE t (v " + type + ")");
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO t VALUES (?)")) {
      insert.setObject(1, value);
      insert.execute();
    }
  }

  private void copyField(String type, String field) throws SQLException, IOException {
    execute("CREATE TABLE t (v " + type + ")");
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY t FROM STDIN (FORMAT csv)", new StringReader(field));
  }

  @Test
  @SuppressWarnings("JavaUtilDate")
  void storesValueOfEachJdbcSetter() throws SQLException {
    execute(
        "CREATE TABLE setters (a bool, b int2, c int2, d int, e int8, f real, g float8, h numeric(5,2), i text, j bytea, k date, l text, m timestamp, n int, o text, p bytea)");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO setters VALUES (?" + ", ?".repeat(15) + ")")) {
      // From the fifth execution on, the driver uses a named statement and binary values.
      for (int count = 0; count < 6; count++) {
        insert.setBoolean(1, true);
        insert.setByte(2, (byte) 1);
        insert.setShort(3, (short) 2);
        insert.setInt(4, 3);
        insert.setLong(5, 4);
        insert.setFloat(6, 0.5f);
        insert.setDouble(7, 0.1);
        insert.setBigDecimal(8, new BigDecimal("1.25"));
        insert.setString(9, "a");
        insert.setBytes(10, new byte[] {1});
        insert.setDate(11, Date.valueOf("2026-07-01"));
        insert.setTime(12, Time.valueOf("08:15:00"));
        insert.setTimestamp(13, Timestamp.valueOf("2026-07-01 08:15:00.5"));
        insert.setNull(14, Types.INTEGER);
        insert.setCharacterStream(15, new StringReader("b"));
        insert.setBinaryStream(16, new ByteArrayInputStream(new byte[] {2}));
        insert.executeUpdate();
      }
    }
    assertThat(
            query(
                "SELECT DISTINCT * EXCLUDE (l) FROM setters WHERE l LIKE '08:15:00%' AND d = ANY(?)",
                connection.createArrayOf("int4", new Integer[] {3})))
        .containsExactly(
            "t|1|2|3|4|0.5|0.1|1.25|a|\\x01|2026-07-01|2026-07-01 08:15:00.5|null|b|\\x02");
  }
}
