package dev.lockstep.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Strings;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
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
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** See journal/bugs/store-enforces-its-own-rights.md. */
class CopyCheckingSignerTest {
  private final ObjectStore store = new InMemoryObjectStore();
  private final AtomicInteger requestCount = new AtomicInteger();

  /** The statuses of the next requests, which have no effect. */
  private final Queue<Integer> faultStatuses = new ConcurrentLinkedQueue<>();

  /** The status of every request with the header. */
  private volatile int status = 200;

  private volatile boolean obeysCopySource;
  private volatile String requiredKmsKeyId = "";
  private S3Config config;
  private HttpServer server;
  private URI endpoint;
  private RequestSigner signer;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handlePut);
    server.start();
    endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    config =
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
  @CsvSource({"200, 1", "403, 3", "412, 3", "501, 3"})
  void signsUploadsAfterOneCheckIfTheStoreCopiesNothing(int probeStatus, int checkRequestCount) {
    status = probeStatus;

    assertThat(signRequest("PUT")).containsKey("Authorization");
    assertThat(requestCount).hasValue(checkRequestCount);
    assertThat(signRequest("PUT")).containsKey("Authorization");
    assertThat(requestCount).hasValue(checkRequestCount);
  }

  /** A copy that fails late has status 200. */
  @ParameterizedTest
  @CsvSource({"200, 1", "400, 1", "400, 2", "403, 3", "408, 1", "409, 5"})
  void signsNoUploadAfterFaultsThatTheHeaderHasNotCaused(int faultStatus, int faultCount) {
    obeysCopySource = true;
    faultStatuses.addAll(Collections.nCopies(faultCount, faultStatus));

    while (!faultStatuses.isEmpty()) {
      assertThatThrownBy(() -> signRequest("PUT")).isInstanceOf(LockstepException.class);
    }

    assertThatThrownBy(() -> signRequest("PUT"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void takesNoStatus200WithoutAnObjectForARefusal() {
    server.removeContext("/");
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean isCopy = exchange.getRequestHeaders().containsKey("x-amz-copy-source");
            exchange.sendResponseHeaders(isCopy ? 200 : applyPut(exchange), -1);
          }
        });

    assertThatThrownBy(() -> signRequest("PUT"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
  }

  @Test
  void signsNoUploadForAStoreThatSendsItsStatusBeforeItCopies() {
    obeysCopySource = true;
    server.removeContext("/");
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
            if (exchange.getRequestHeaders().containsKey("x-amz-copy-source")) {
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
            }
            var _ = applyPut(exchange);
          }
        });

    assertThatThrownBy(() -> signRequest("PUT"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void signsUploadsForABucketThatDemandsEncryptionHeaders() {
    status = 403;
    requiredKmsKeyId = "key";
    S3Config kmsConfig =
        new S3Config(
            config.location(),
            config.endpoints(),
            config.region(),
            config.credentials(),
            null,
            "key");
    signer =
        new CopyCheckingSigner(new S3RequestSigner(kmsConfig, Optional::empty), kmsConfig, store);

    assertThat(signRequest("PUT")).containsKey("Authorization");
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
      Integer faultStatus = faultStatuses.poll();
      exchange.sendResponseHeaders(faultStatus == null ? applyPut(exchange) : faultStatus, -1);
    }
  }

  private int applyPut(HttpExchange exchange) {
    String keyId =
        exchange.getRequestHeaders().getFirst("x-amz-server-side-encryption-aws-kms-key-id");
    if (!Strings.nullToEmpty(keyId).equals(requiredKmsKeyId)) {
      return 403;
    }
    String source = exchange.getRequestHeaders().getFirst("x-amz-copy-source");
    if (source != null && status != 200) {
      return status;
    }
    store.putIfAbsent(
        toKey(exchange.getRequestURI().getPath()),
        source != null && obeysCopySource ? store.getObject(toKey(source)) : new byte[0]);
    return 200;
  }

  private static String toKey(String path) {
    return path.substring(path.indexOf(ConditionalPutProbe.KEY_PREFIX));
  }
}
