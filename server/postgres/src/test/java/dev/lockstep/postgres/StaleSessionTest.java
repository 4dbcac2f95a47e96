package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StaleSessionTest {
  @Test
  void readsDuringCatalogOutageOnlyWithMaxStaleness(@TempDir Path directory) throws SQLException {
    try (TestNodes nodes = new TestNodes(directory);
        Connection connection = nodes.startNode().connect();
        Statement session = connection.createStatement()) {
      session.execute("CREATE SCHEMA shop; CREATE TABLE shop.t AS SELECT 7 AS amount");
      session.execute("SET lockstep.max_staleness = '180s'");
      assertThat(readValue(session, "SELECT amount FROM shop.t")).isEqualTo("7");
      assertThat(readValue(session, "SHOW lockstep.staleness_ms")).isEmpty();
      nodes.isCatalogUnavailable = true;
      try {
        assertThat(readValue(session, "SELECT amount FROM shop.t")).isEqualTo("7");
        assertThat(Long.parseLong(readValue(session, "SHOW lockstep.staleness_ms"))).isPositive();

        connection.setAutoCommit(false);
        assertThat(readValue(session, "SELECT amount + 1 FROM shop.t")).isEqualTo("8");
        assertThat(readValue(session, "SELECT count(*) FROM pg_tables WHERE tablename = 't'"))
            .isEqualTo("1");
        assertThatThrownBy(() -> session.execute("UPDATE shop.t SET amount = 1 WHERE amount = 8"))
            .hasMessageContaining("reads a stale version");
        connection.rollback();
        assertThatThrownBy(() -> session.execute("DELETE FROM shop.t WHERE amount = 8"))
            .hasMessageContaining("reads a stale version");
        connection.rollback();
        connection.setAutoCommit(true);

        session.execute("RESET lockstep.max_staleness");
        assertThatThrownBy(() -> readValue(session, "SELECT amount FROM shop.t"))
            .hasMessageContaining("injected catalog failure");
      } finally {
        nodes.isCatalogUnavailable = false;
      }
    }
  }

  private static String readValue(Statement session, String sql) throws SQLException {
    try (ResultSet rows = session.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }
}
