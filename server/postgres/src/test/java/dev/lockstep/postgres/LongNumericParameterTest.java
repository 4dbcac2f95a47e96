package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongNumericParameterTest extends EndpointTestBase {
  /** What asyncpg sends for the float 19.99 if the column is a numeric. */
  private static final BigDecimal EXACT_FLOAT =
      new BigDecimal("19.989999999999998436805981327779591083526611328125");

  @Test
  void roundsToTheScaleOfItsColumn() throws SQLException {
    execute("CREATE TABLE prices (price numeric(10,2))");

    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO prices VALUES (?)")) {
      insert.setBigDecimal(1, EXACT_FLOAT);
      insert.executeUpdate();
    }

    assertThat(query("TABLE prices")).containsExactly("19.99");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SELECT 19.99 > ?                  | t
      SELECT 19.99 = ?                  | f
      SELECT round(20 - ?, 18)          | 0.010000000000001563
      SELECT CAST(? AS numeric(20, 16)) | 19.9899999999999984
      SELECT CAST(? AS int)             | 20
      """)
  void keepsItsDigitsInExpressions(String sql, String expectedValue) throws SQLException {
    try (PreparedStatement select = connection.prepareStatement(sql)) {
      select.setBigDecimal(1, EXACT_FLOAT);
      try (ResultSet result = select.executeQuery()) {
        assertThat(result.next()).isTrue();
        assertThat(result.getString(1)).isEqualTo(expectedValue);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 1e-71, 0", "1, -1e-71, 1", "-1, 1e-71, 1", "-1, -1e-71, 2", "1, 0e-71, 0"})
  void comparesDigitsAfterThe64thDecimal(BigDecimal price, BigDecimal offset, int greaterCount)
      throws SQLException {
    execute("CREATE TABLE prices (price numeric(10,2)); INSERT INTO prices VALUES (1), (-1)");
    BigDecimal value = price.add(offset);

    assertThat(query("SELECT price FROM prices WHERE price > ?", value)).hasSize(greaterCount);
    assertThat(query("SELECT price FROM prices WHERE price = ?", value))
        .hasSize(offset.signum() == 0 ? 1 : 0);
  }

  @Test
  void roundsOnceAfterAComparison() throws SQLException {
    assertThat(query("SELECT round(greatest(0, ?), 2)", new BigDecimal("0.004" + "9".repeat(80))))
        .containsExactly("0.00");
  }

  @Test
  void roundsTheElementsOfAnArray() throws SQLException {
    execute("CREATE TABLE prices (price numeric(10,2))");

    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO prices SELECT unnest(?)")) {
      insert.setArray(
          1,
          connection.createArrayOf(
              "numeric", new BigDecimal[] {EXACT_FLOAT, BigDecimal.TWO, null}));
      insert.executeUpdate();
    }

    assertThat(query("TABLE prices ORDER BY 1")).containsExactly("2.00", "19.99", "null");
  }

  @Test
  void comparesAllItsDigitsInARetry() throws SQLException {
    execute("CREATE TABLE prices (price numeric(10,2))");
    BigDecimal price = new BigDecimal("0." + "3".repeat(50));

    insertWithKey(price);
    insertWithKey(price);

    assertSqlState("22023", () -> insertWithKey(price.add(price.ulp())));
    assertThat(query("TABLE prices")).containsExactly("0.33");
  }

  private void insertWithKey(BigDecimal price) throws SQLException {
    try (Connection client = connect("options=-c%20lockstep.idempotency_key=" + dataset);
        PreparedStatement insert = client.prepareStatement("INSERT INTO prices VALUES (?)")) {
      client.setAutoCommit(false);
      insert.setBigDecimal(1, price);
      insert.executeUpdate();
      client.commit();
    }
  }
}
