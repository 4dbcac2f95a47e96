package dev.lockstep.chaos.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;

/** HTTP clients that abandon their requests. Each method returns a description. */
record ConnectionFaults(FaultDataset dataset) {
  private static final int RESET_COUNT = 1_000;
  private static final int READER_COUNT = 500;
  private static final int READ_TIMEOUT_MILLIS = 60_000;
  private static final Duration RELEASE_TIMEOUT = Duration.ofMinutes(1);

  /** The workload's own requests are still in progress. */
  private static final int MAX_REMAINING_REQUESTS = 100;

  String resetConnections() throws IOException, InterruptedException {
    for (int index = 0; index < RESET_COUNT; index++) {
      try (Socket socket = sendQuery("SELECT count(*) FROM range(100000000000)")) {
        Thread.sleep(index % 10);
        socket.setSoLinger(true, 0);
      }
    }
    return waitForRelease();
  }

  /** Each result has 9 MB, so together they are several times a node's heap. */
  String pauseReaders() throws IOException, InterruptedException {
    String table = dataset.name() + ".target";
    dataset.commitSql(
        "CREATE TABLE %s AS SELECT repeat(md5(range::VARCHAR), 32) AS body FROM range(9000)"
            .formatted(table));
    try (Closer sockets = Closer.create()) {
      for (int index = 0; index < READER_COUNT; index++) {
        // The first byte of a result, or of a refusal.
        if (sockets.register(sendQuery("FROM " + table)).getInputStream().read() < 0) {
          throw new IOException(dataset.node() + " closed the connection of reader " + index);
        }
      }
    }
    return waitForRelease();
  }

  private String waitForRelease() throws IOException, InterruptedException {
    Polling.waitUntil(
        dataset.node() + " has released the requests",
        RELEASE_TIMEOUT,
        () ->
            dataset.admin().readMetric(dataset.node(), "lockstep_active_requests")
                <= MAX_REMAINING_REQUESTS);
    return dataset.dropDataset();
  }

  private Socket sendQuery(String sql) throws IOException {
    URI node = dataset.node();
    String body = "{\"sql\": \"%s\"}".formatted(sql);
    String request =
        String.join(
            "\r\n",
            "POST /v1/query HTTP/1.1",
            "Host: " + node.getAuthority(),
            "Authorization: Bearer " + dataset.admin().getCluster().token(),
            "Accept: application/vnd.apache.arrow.stream",
            "Content-Length: " + body.length(),
            "",
            body);
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
    socket.connect(new InetSocketAddress(requireNonNull(node.getHost()), node.getPort()));
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }
}
