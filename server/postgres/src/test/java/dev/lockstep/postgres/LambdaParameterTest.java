package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

/** The lambdas that the translation generates must not capture the columns of a statement. */
class LambdaParameterTest extends EndpointTestBase {
  @Test
  void bindsAColumnInsideAGeneratedLambda() throws SQLException {
    String sql =
        "SELECT array_element LIKE ANY (string_to_array('a%', ',')),"
            + " array_remove(string_to_array('a,b', ','), array_element)"
            + " FROM (VALUES ('b')) t(array_element)";
    try (Statement statement = connection.createStatement()) {
      assertThat(readRows(statement.executeQuery(sql))).containsExactly("f|{a}");
    }
  }
}
