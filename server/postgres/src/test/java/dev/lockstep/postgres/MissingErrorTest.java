package dev.lockstep.postgres;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** PostgreSQL refuses these statements. */
class MissingErrorTest extends EndpointTestBase {
  @Test
  void refusesAConstantOutsideItsCastBesideAWiderColumn() throws SQLException {
    execute("CREATE TABLE t AS SELECT 2::bigint AS v");

    assertSqlState("22003", () -> execute("SELECT CAST((-2147483648) AS int2) - v FROM t"));
    assertSqlState("22003", () -> execute("SELECT 99.95::numeric(3,1) + v::float8 FROM t"));
  }

  @Test
  @ExpectedToFail("journal/bugs/sum-with-nan-hides-overflow.md")
  void refusesASumThatOverflowsBeforeANan() {
    String sql = "SELECT sum(v) FROM (VALUES ('1e308'::float8), ('1e308'), ('NaN')) AS t (v)";

    assertSqlState("22003", () -> execute(sql));
  }

  @Test
  void typesAParameterOfAnInListByItsLeftOperand() throws SQLException {
    execute("CREATE TABLE t AS SELECT 2.5::numeric(9,1) AS v");
    try (PreparedStatement statement = connection.prepareStatement("SELECT 10 IN (v, ?) FROM t")) {
      statement.setObject(1, "2.5", Types.OTHER);

      assertSqlState("22P02", statement::executeQuery);
    }
  }
}
