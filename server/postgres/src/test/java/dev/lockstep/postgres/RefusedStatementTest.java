package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that the engine would run with another meaning than PostgreSQL's. */
class RefusedStatementTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE \"Orders\" (id int, total numeric(8,2))");
    execute("INSERT INTO \"Orders\" VALUES (1, 2.25)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE IF EXISTS orders",
        "ALTER TABLE IF EXISTS orders DROP COLUMN total",
        "ALTER TABLE \"Orders\" DROP COLUMN IF EXISTS \"Total\"",
        "ALTER TABLE \"Orders\" ADD COLUMN IF NOT EXISTS \"Total\" int",
        "CREATE TABLE IF NOT EXISTS orders (id int)",
        "CREATE VIEW \"Recent\" AS SELECT 1 AS id; CREATE OR REPLACE VIEW recent AS SELECT 2 AS id",
        "CREATE SCHEMA \"Sales\"; DROP SCHEMA IF EXISTS sales CASCADE",
        "CREATE TABLE flags (flag char(1))",
        "WITH RECURSIVE a AS (SELECT id FROM orders), orders AS (SELECT 5 AS id) SELECT * FROM a",
        "ALTER TABLE \"Orders\" ADD COLUMN owner name",
        "SELECT * FROM (SELECT round(avg(total)) AS total FROM orders) a FULL JOIN orders USING (total)",
        "SELECT (SELECT b.id FROM orders o, (SELECT o.id) b) FROM orders o",
        "SELECT regexp_replace('(a) (b)', '\\(.*?\\)|x', '')",
        "SELECT regexp_match('xabc', '(.*?)(abc|b)')",
        "SELECT substring('34.7' FROM '\\d*(?:\\d\\.\\d)?')",
        "SELECT regexp_match('abb', '(a?(?:ab)?)(b*)')",
        "SELECT regexp_match('aaa', '(a+)+')",
        "SELECT regexp_match('xy', '(?:(x)|(y))+')",
        "SELECT regexp_replace('xyy', '(?:(x)?y)+', '\\1')",
        "SELECT substring('x' FROM '.*a.{40}(?:bc)?')",
        "SELECT ntile(g) OVER (ORDER BY g) FROM generate_series(1, 4) g",
        "SET TimeZone = 'Europe/Berlin'; SELECT generate_series(timestamptz '2026-10-24 02:30', '2026-10-25 02:45+02', '1 day')",
        "SET TimeZone = 'Europe/Berlin'; SELECT generate_series(timestamptz '2026-10-25 02:30+02', '2026-10-27', '1 day')",
        "SELECT regexp_match('ab,c,', '(a|x).*?,')",
        "SELECT regexp_match(E'a\\nb', 'a.*?(\\n|$)', 'n')"
      })
  void refusesAndChangesNothing(String sql) throws SQLException {
    assertSqlState("0A000", () -> execute(sql));
    assertThat(query("SELECT * FROM \"Orders\"")).containsExactly("1|2.25");
  }

  @Test
  void extractsLazilyUpToAlternativesOfOneLength() throws SQLException {
    assertThat(
            query(
                """
                SELECT substring('x=1&y=2' FROM 'x=(.*?)(&|$)'),
                  substring('x=1&y=2' FROM 'y=(.*?)(?:&|$)'),
                  regexp_replace('a.jpg,b.png', '(.+?)[.](jpg|png)', '<\\1>', 'g')"""))
        .containsExactly("1|2|<a><,b>");
  }

  @Test
  void acceptsOnlyExactFloatDigits() throws SQLException {
    assertSqlState("22023", () -> execute("SET extra_float_digits = 0"));
    execute("SET extra_float_digits = 2");
    assertThat(query("SELECT 1.1::float8 + 2.2::float8")).containsExactly("3.3000000000000003");
  }

  @Test
  void appliesConditionalDdlToTheExactName() throws SQLException {
    execute("CREATE TABLE IF NOT EXISTS \"Orders\" (id int); DROP TABLE IF EXISTS missing");
    execute("ALTER TABLE IF EXISTS \"Orders\" DROP COLUMN IF EXISTS TOTAL");
    assertThat(query("SELECT * FROM \"Orders\"")).containsExactly("1");

    execute("DROP TABLE IF EXISTS \"Orders\"");
    assertSqlState("42P01", () -> query("SELECT * FROM \"Orders\""));
  }

  @Test
  void reportsANumericErrorWithoutAStackTrace() {
    assertThatThrownBy(() -> query("SELECT total / (id - 1) FROM orders"))
        .hasMessage("ERROR: division by zero");
  }

  @Test
  void computesTheRemainderOfAFloat() throws SQLException {
    assertThat(query("SELECT total::float8 % 2 FROM orders")).containsExactly("0.25");
  }
}
