package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements that a driver describes before it binds their parameters. */
class DescribedStatementTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE orders (id int, total numeric(8,2), note text, placed timestamp)");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " ==> ",
      textBlock =
          """
          SELECT id FROM orders WHERE total <= ? ==> numeric
          SELECT id FROM orders WHERE total BETWEEN ? AND ? ==> numeric numeric
          SELECT total FROM orders GROUP BY total HAVING sum(total) > ? ==> numeric
          SELECT id FROM orders WHERE ? < ALL (SELECT total FROM orders) ==> numeric
          SELECT greatest(total, ?), array_position(ARRAY[total], ?) FROM orders ==> numeric numeric
          SELECT date_trunc(?, placed) FROM orders WHERE id = ? ==> varchar int4
          SELECT ?::date, string_agg(note, ?) FROM orders LIMIT ? ==> date varchar int8
          SELECT percentile_cont(?) WITHIN GROUP (ORDER BY id) FROM orders ==> float8
          SELECT percentile_cont(?::float8[]) WITHIN GROUP (ORDER BY id) FROM orders ==> _float8
          SELECT id FROM orders ORDER BY ?, id ==> varchar
          """)
  void infersParameterTypes(String sql, String expectedTypes) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      var metadata = statement.getParameterMetaData();
      String[] types = new String[metadata.getParameterCount()];
      for (int index = 0; index < types.length; index++) {
        types[index] = metadata.getParameterTypeName(index + 1);
      }

      assertThat(types).containsExactly(expectedTypes.split(" ", -1));
    }
  }
}
