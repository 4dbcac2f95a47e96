package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.util.PSQLException;

class LongNumericParameterTest extends EndpointTestBase {
  /** What asyncpg sends for the float 19.99 if the column is a numeric. */
  private static final BigDecimal EXACT_FLOAT =
      new BigDecimal("19.989999999999998436805981327779591083526611328125");

  @Test
  @ExpectedToFail(
      value = "journal/bug-postgres-long-numeric-parameter-refused.md",
      withExceptions = PSQLException.class)
  void roundsToTheScaleOfItsColumn() throws SQLException {
    execute("CREATE TABLE prices (price numeric(10,2))");

    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO prices VALUES (?)")) {
      insert.setBigDecimal(1, EXACT_FLOAT);
      insert.executeUpdate();
    }

    assertThat(query("TABLE prices")).containsExactly("19.99");
  }
}
