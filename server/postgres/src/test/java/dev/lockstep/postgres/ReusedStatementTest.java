package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** pgjdbc applies the description of a statement's fifth execution to all later results. */
class ReusedStatementTest extends EndpointTestBase {
  private static final int WARMUP_COUNT = 7;

  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE items (quantity int, price numeric(10,2))");
    execute("INSERT INTO items VALUES (3, 19.99)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      textBlock =
          """
          SELECT quantity * ? FROM items ==> 0.15 ==> 0.45
          SELECT sum(price * ?) FROM items ==> 1.0825 ==> 21.639175
          SELECT price + ? FROM items ==> 0.004 ==> 19.994
          SELECT ? ==> 2.5 ==> 2.5
          SELECT v FROM (SELECT ?::numeric AS v) s ==> 2.5 ==> 2.5
          SELECT round(1.23456, ?::int) ==> 3 ==> 1.235
          SELECT price FROM items WHERE false UNION ALL SELECT ? ==> 0.001 ==> 0.001
          """)
  void keepsTheScaleOfEachExecution(String sql, BigDecimal parameter, BigDecimal expected)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setBigDecimal(1, BigDecimal.ZERO);
      warmUp(statement);
      statement.setBigDecimal(1, parameter);

      assertThat(readNumber(statement)).isEqualByComparingTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT price FROM items", "SELECT max(price) FROM items"})
  void followsTheScaleOfAReplacedTable(String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      warmUp(statement);
      executeInEngine("CREATE OR REPLACE TABLE items AS SELECT 0.0049::DECIMAL(10,4) AS price");

      assertThat(readNumber(statement)).isEqualByComparingTo("0.0049");
    }
  }

  @Test
  void describesThePrecisionOfColumnsAndCastsOnly() throws SQLException {
    String sql = "SELECT *, (price * 2)::numeric(12,3), price * 2 FROM (TABLE items) s";
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet result = statement.executeQuery()) {
      ResultSetMetaData metadata = result.getMetaData();

      assertThat(
              new int[] {
                metadata.getPrecision(2), metadata.getPrecision(3), metadata.getPrecision(4)
              })
          .containsExactly(10, 12, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT ? AS label", "SELECT label FROM (SELECT ? AS label) s"})
  void selectsATextParameterThatWasNull(String sql) throws SQLException {
    connection.setAutoCommit(false);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setString(1, null);
      warmUp(statement);
      statement.setString(1, "a");

      assertThat(readRows(statement.executeQuery())).containsExactly("a");
    }
  }

  private static void warmUp(PreparedStatement statement) throws SQLException {
    for (int run = 0; run < WARMUP_COUNT; run++) {
      statement.executeQuery().close();
    }
  }

  private static BigDecimal readNumber(PreparedStatement statement) throws SQLException {
    try (ResultSet result = statement.executeQuery()) {
      assertThat(result.next()).isTrue();
      return (BigDecimal) result.getObject(1);
    }
  }
}
