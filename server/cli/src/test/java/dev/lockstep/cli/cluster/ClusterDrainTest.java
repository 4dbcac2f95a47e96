package dev.lockstep.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalog;
import dev.lockstep.catalog.zookeeper.ZooKeeperCatalogConfig;
import dev.lockstep.cluster.membership.Membership;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

final class ClusterDrainTest {
  @Test
  @Timeout(180)
  void leavesTheClusterWhileAPostgresStatementIsStillRunning(@TempDir Path directory)
      throws Exception {
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withNodeOptions(Map.of("disable", "warm_up"))
                .withJvmOptions(List.of("-Xmx512m")));
    ClusterFile.ProcessInfo node = cluster.readClusterFile().getProcesses(Role.NODE).getFirst();
    String token = cluster.getSettings().token();
    try (Catalog catalog =
            ZooKeeperCatalog.connect(
                ZooKeeperCatalogConfig.of(cluster.getNodeConfig().get("catalog"))
                    .withSecret(cluster.getNodeConfig().get("catalog-secret")));
        Connection connection =
            DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/lockstep".formatted(node.pgPort()),
                "lockstep",
                token)) {
      PGConnection postgres = connection.unwrap(PGConnection.class);
      // The result exceeds the socket's buffers, so the statement runs until it is read.
      CopyOut copy =
          postgres
              .getCopyAPI()
              .copyOut("COPY (SELECT repeat('x', 1000) FROM range(50000)) TO STDOUT");
      ProcessHandle.of(node.pid()).orElseThrow().destroy();

      while (!Membership.listRegisteredMembers(catalog).isEmpty()) {
        Thread.sleep(50);
      }

      int rowCount = 0;
      while (copy.readFromCopy() != null) {
        rowCount++;
      }
      assertThat(rowCount).isEqualTo(50_000);
    } finally {
      cluster.stopAll();
    }
  }

  /**
   * The request never finishes, so the node logs the warning only after its whole drain timeout.
   */
  @Test
  void stopsNodeOnlyAfterItsDrainTimeout(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withNodeOptions(Map.of("disable", "warm_up"))
                .withJvmOptions(List.of("-Xmx512m")));
    URI url = cluster.readClusterFile().getNodeUrls().getFirst();
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      String headers =
          String.join(
              "\r\n",
              "POST /v1/query HTTP/1.1",
              "Host: localhost",
              "Authorization: Bearer " + cluster.getSettings().token(),
              "Content-Type: application/json",
              "Content-Length: 100",
              "Expect: 100-continue",
              "\r\n");
      socket.getOutputStream().write(headers.getBytes(UTF_8));
      // The node asks for the body after it has admitted the request.
      assertThat(
              new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine())
          .contains("100 Continue");

      cluster.stopAll();

      assertThat(cluster.getLogFile("node-0")).content().contains("requests in progress");
    } finally {
      cluster.stopAll();
    }
  }
}
