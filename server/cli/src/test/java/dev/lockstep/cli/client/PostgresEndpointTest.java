package dev.lockstep.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import dev.lockstep.cli.cluster.Role;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs pgjdbc against a cluster of real processes. */
class PostgresEndpointTest {
  @Test
  void commitsOnOneNodeAndReadsOnAnotherAfterTheFirstIsKilled(@TempDir Path directory)
      throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, ClusterOptions.DEFAULTS.withProcessCounts(2, 1, 1));
    ClusterFile file = cluster.readClusterFile();
    List<ClusterFile.ProcessInfo> nodes = file.getProcesses(Role.NODE);
    try (Connection writer = connect(nodes.get(0), file);
        Connection reader = connect(nodes.get(1), file)) {
      Statement statement = writer.createStatement();
      statement.execute(
          """
          CREATE SCHEMA fleet; CREATE TABLE fleet.events (customer_id BIGINT, speed DOUBLE);
          CREATE TABLE fleet.totals (customer_id BIGINT PRIMARY KEY, event_count BIGINT)""");
      writer.setAutoCommit(false);
      statement.execute("INSERT INTO fleet.events VALUES (7, 80), (7, 90)");
      statement.execute("INSERT INTO fleet.totals VALUES (7, 2)");
      writer.commit();
      statement.execute(
          "INSERT INTO fleet.events VALUES (7, 500); UPDATE fleet.totals SET event_count = 3");

      cluster.killProcess(nodes.get(0).name());

      PreparedStatement panel =
          reader.prepareStatement(
              """
          SELECT avg(speed), max(event_count) FROM fleet.events JOIN fleet.totals USING (customer_id)
          WHERE customer_id = ?""");
      panel.setLong(1, 7);
      ResultSet result = panel.executeQuery();
      assertThat(result.next()).isTrue();
      assertThat(List.of(result.getLong(1), result.getLong(2))).containsExactly(85L, 2L);
      ResultSet keys = reader.getMetaData().getPrimaryKeys(null, "fleet", "totals");
      assertThat(keys.next()).isTrue();
      assertThat(keys.getString("COLUMN_NAME")).isEqualTo("customer_id");
    } finally {
      cluster.stopAll();
    }
  }

  private static Connection connect(ClusterFile.ProcessInfo node, ClusterFile file)
      throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/lockstep".formatted(node.pgPort()),
        "lockstep",
        file.token());
  }
}
