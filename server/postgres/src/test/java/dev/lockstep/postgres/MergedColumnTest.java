package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The column that USING merges from two sides with different types. */
class MergedColumnTest extends EndpointTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"wide JOIN narrow", "wide LEFT JOIN narrow", "narrow RIGHT JOIN wide"})
  void groupsTheSideThatHasTheCommonType(String join) throws SQLException {
    execute("CREATE TABLE wide AS SELECT 7::bigint AS k; CREATE TABLE narrow AS SELECT 7 AS k");

    assertThat(query("SELECT wide.k, k + 2147483647 FROM " + join + " USING (k) GROUP BY k"))
        .containsExactly("7|2147483654");
  }

  @Test
  void givesANewTableNoModifierOfOneSide() throws SQLException {
    execute(
        """
        CREATE TABLE source (code varchar(3), price numeric(6,2));
        CREATE TABLE copied AS SELECT code, price FROM source
          FULL JOIN (SELECT 'longer'::text AS code, 7.25 AS price) other USING (code, price)""");

    assertSqlState("22003", () -> execute("INSERT INTO copied (price) VALUES (1.2345)"));
    execute("INSERT INTO copied (code) VALUES ('longest')");
    assertThat(query("SELECT code FROM copied ORDER BY 1")).containsExactly("longer", "longest");
  }
}
