package dev.lockstep.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InsertBatchTest extends EndpointTestBase {
  @BeforeEach
  void createTable() throws SQLException {
    execute("CREATE TABLE t (id int PRIMARY KEY, s text)");
  }

  @Test
  void keepsEachRowWithItsOwnParameters() throws SQLException {
    assertThat(insertRows("?", IntStream.range(0, 1000).toArray())).hasSize(1000).containsOnly(1);
    assertThat(query("SELECT count(*) FROM t WHERE s = 'row ' || id")).containsExactly("1000");
  }

  @Test
  void reportsTheEntryThatFailed() throws SQLException {
    assertThatThrownBy(() -> insertRows("?", 0, 1, 2, 3, 4, 2, 6, 0))
        .hasMessageContaining("Batch entry 5 ")
        .hasMessageContaining("duplicate key");
    assertThat(query("TABLE t")).isEmpty();
  }

  @Test
  void letsSubquerySeeEarlierRows() throws SQLException {
    insertRows("? || (SELECT count(*) FROM t)", 7, 8, 9);
    assertThat(query("SELECT s FROM t ORDER BY id")).containsExactly("row 70", "row 81", "row 92");
  }

  private int[] insertRows(String expression, int... ids) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO t VALUES (?, " + expression + ")")) {
      for (int id : ids) {
        insert.setInt(1, id);
        insert.setString(2, "row " + id);
        insert.addBatch();
      }
      return insert.executeBatch();
    }
  }
}
