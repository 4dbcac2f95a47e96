package dev.lockstep.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.storage.ConditionalPutProbe;
import dev.lockstep.storage.InMemoryObjectStore;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.RequestSigner;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** See journal/bugs/store-enforces-its-own-rights.md. */
class CopyCheckingSignerTest {
  private final ObjectStore store = new InMemoryObjectStore();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile int status = 200;
  private volatile boolean obeysCopySource;
  private HttpServer server;
  private URI endpoint;
  private RequestSigner signer;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handlePut);
    server.start();
    endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    S3Config config =
        S3Config.forEndpoints(
            store.getLocation().toString(), List.of(endpoint), new S3Credentials("id", "secret"));
    signer = new CopyCheckingSigner(new S3RequestSigner(config, Optional::empty), config, store);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
    assertThat(store.streamObjects("")).isEmpty();
  }

  @Test
  void signsOnlyReadsForAStoreThatObeysAnUnsignedCopySource() {
    obeysCopySource = true;

    assertThatThrownBy(() -> signRequest("PUT"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
    assertThat(signRequest("GET")).containsKey("Authorization");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 403, 412, 501})
  void signsUploadsAfterOneCheckIfTheStoreCopiesNothing(int probeStatus) {
    status = probeStatus;

    assertThat(signRequest("PUT")).containsKey("Authorization");
    assertThat(signRequest("PUT")).containsKey("Authorization");
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void repeatsACheckThatTheStoreHasThrottled() {
    obeysCopySource = true;
    status = 503;
    assertThatThrownBy(() -> signRequest("PUT"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);

    status = 200;
    assertThatThrownBy(() -> signRequest("PUT"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
  }

  private Map<String, List<String>> signRequest(String method) {
    return signer.signRequest(
        new RequestSigner.Request(
            method, endpoint.resolve("/bucket/key"), S3Config.DEFAULT_REGION, Map.of()));
  }

  private void handlePut(HttpExchange exchange) throws IOException {
    try (exchange) {
      requestCount.incrementAndGet();
      if (status == 200) {
        String source = exchange.getRequestHeaders().getFirst("x-amz-copy-source");
        store.putIfAbsent(
            toKey(exchange.getRequestURI().getPath()),
            obeysCopySource ? store.getObject(toKey(source)) : new byte[0]);
      }
      exchange.sendResponseHeaders(status, -1);
    }
  }

  private static String toKey(String path) {
    return path.substring(path.indexOf(ConditionalPutProbe.KEY_PREFIX));
  }
}
