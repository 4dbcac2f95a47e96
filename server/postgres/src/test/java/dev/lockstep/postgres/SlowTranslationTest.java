package dev.lockstep.postgres;

import java.sql.SQLException;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The translation of these statements takes many minutes, unless something stops it. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowTranslationTest extends EndpointTestBase {
  private static final String QUERY =
      "SELECT "
          + String.join(" || ", Collections.nCopies(900, "substring(s FROM '(a|b)*a(a|b){13}')"))
          + " FROM t";

  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE t (s text)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "INSERT INTO t ", "BEGIN; "})
  void stopsAtTheStatementTimeout(String prefix) throws SQLException {
    execute("SET statement_timeout = '1s'");

    assertSqlState("57014", () -> execute(prefix + QUERY));
  }

  @Test
  void stopsWhenTheClientDisconnects() throws Exception {
    try (RawClient client = new RawClient(endpoint).logIn(dataset)) {
      client.send(RawClient.encodeMessage('Q', QUERY));
      TestNodes.waitUntil(this::isListed);
    }

    TestNodes.waitUntil(() -> !isListed());
  }

  private boolean isListed() {
    try {
      return !query("SELECT pid FROM pg_stat_activity WHERE query LIKE 'SELECT substring%'")
          .isEmpty();
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
