package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CursorTest extends EndpointTestBase {
  @Test
  void fetchesForwardFromSnapshotOfDeclaration() throws SQLException {
    execute("CREATE TABLE t AS SELECT generate_series(1, 6) AS n");
    execute("BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT n FROM t ORDER BY n; DELETE FROM t");
    assertThat(query("FETCH c")).containsExactly("1");
    assertThat(query("FETCH FORWARD 2 FROM c")).containsExactly("2", "3");
    assertThat(execute("MOVE 2 IN c")).isEqualTo(2);
    assertThat(query("FETCH ALL c")).containsExactly("6");
    assertThat(query("FETCH NEXT FROM c")).isEmpty();
    execute("SAVEPOINT a; DECLARE d CURSOR FOR SELECT 1; ROLLBACK TO a; CLOSE c");
    assertSqlState("34000", () -> query("FETCH d"));
  }

  @ParameterizedTest
  @CsvSource({
    "25P01, DECLARE c CURSOR FOR SELECT 1",
    "0A000, DECLARE c CURSOR WITH HOLD FOR SELECT 1",
    "0A000, FETCH BACKWARD 1 FROM c",
    "42601, BEGIN; DECLARE c CURSOR FOR DROP TABLE t",
    "34000, CLOSE c"
  })
  void refusesInvalidStatement(String state, String sql) {
    assertSqlState(state, () -> execute(sql));
  }
}
