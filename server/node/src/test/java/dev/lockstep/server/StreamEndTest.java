package dev.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.common.MemoryBudget;
import dev.lockstep.query.Cancellation;
import dev.lockstep.server.http.Exchange;
import dev.lockstep.server.http.Route;
import dev.lockstep.server.http.RouteGroup;
import dev.lockstep.server.json.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StreamEndTest {
  private static final String REQUEST = "GET /test/body HTTP/1.1\r\n\r\n";

  /**
   * Each response is a single write, so one of them blocks after its handler has returned. The
   * stream's timeout is shorter than the 60 s of other responses, to keep this test short.
   */
  @Test
  @Timeout(value = 55, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void appliesThePauseTimeoutOfAStreamToItsLastWrite(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory);
        Socket socket = connectToRoute(cluster, StreamEndTest::sendStream)) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  socket.getOutputStream().write(REQUEST.getBytes(UTF_8));
                  Thread.sleep(5);
                }
              })
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void reservesAWholeResponseUntilItIsSent(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      MemoryBudget budget;
      try (Socket socket =
          connectToRoute(
              cluster, exchange -> exchange.sendBytes("text/plain", new byte[200_000]))) {
        budget = cluster.getNode(0).getServices().admission().getMemoryBudget();

        socket.getOutputStream().write(REQUEST.repeat(200).getBytes(UTF_8));

        TestCluster.waitUntil(() -> budget.getUsedBytes() >= 200_000);
      }
      TestCluster.waitUntil(() -> budget.getUsedBytes() == 0);
    }
  }

  private static Socket connectToRoute(TestCluster cluster, Route.Handler handler)
      throws IOException {
    cluster.addRoutes(
        new RouteGroup(
            "/test/",
            List.of(new Route("GET", "/test/body", false, handler)),
            _ -> Json.createObject()));
    TestClient client = cluster.startNode();
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(client.url().getHost(), client.url().getPort()));
    return socket;
  }

  private static void sendStream(Exchange exchange) throws IOException {
    try (OutputStream output =
        exchange.openStream("text/plain", Duration.ofSeconds(1), new Cancellation())) {
      output.write(new byte[200_000]);
    }
  }
}
