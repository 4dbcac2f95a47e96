package dev.lockstep.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterDrainTest {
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
