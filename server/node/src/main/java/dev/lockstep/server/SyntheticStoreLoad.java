package dev.lockstep.server;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.s3.S3ObjectStore;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;

/**
 * Runs the S3 client against an endpoint in this process. Hundreds of starting nodes would overload
 * the real store with the same requests.
 */
final class SyntheticStoreLoad implements AutoCloseable {
  private static final int RANGE_BYTES = 512;
  private static final int READS_PER_ROUND = 4;

  private final HttpServer server;
  private final ObjectStore store;

  SyntheticStoreLoad() throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    server = HttpServer.create(address, 0, "/", SyntheticStoreLoad::sendRange);
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    store =
        S3ObjectStore.open(
            S3Config.forEndpoints(
                "s3://warm-up/sample", List.of(endpoint), new S3Credentials("unused", "unused")));
  }

  void sendReads() {
    for (int i = 0; i < READS_PER_ROUND; i++) {
      var _ = store.getRange("object", 0, RANGE_BYTES);
    }
  }

  private static void sendRange(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Range", "bytes 0-%d/*".formatted(RANGE_BYTES - 1));
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_PARTIAL, RANGE_BYTES);
      exchange.getResponseBody().write(new byte[RANGE_BYTES]);
    }
  }

  @Override
  public void close() {
    store.close();
    server.stop(0);
  }
}
