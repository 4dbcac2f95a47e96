package dev.lockstep.storage.s3;

import static dev.lockstep.storage.s3.ScriptedServer.failWith;
import static dev.lockstep.storage.s3.ScriptedServer.respondWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.lockstep.common.WritePosition;
import dev.lockstep.storage.ObjectAlreadyExistsException;
import dev.lockstep.storage.ObjectNotFoundException;
import dev.lockstep.storage.ObjectStore;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.S3Credentials;
import dev.lockstep.storage.StoreLocation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.AwsSessionCredentialsIdentity;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

final class DirectRequestsTest {
  private static final HttpHandler CREATED = respondWith(200, "");
  private static final byte[] CONTENT = {'a'};
  private static final byte[] HEAD =
      "PUT /a HTTP/1.1\r\nhost: h\r\ncontent-length: 1\r\n\r\n".getBytes(UTF_8);

  private record Request(String path, int clientPort, Headers headers) {
    boolean isFromSdk() {
      return headers.containsKey("amz-sdk-invocation-id");
    }
  }

  private final List<Request> requests = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"http://127.0.0.1:9000/bucket/", "https://bucket.s3.invalid/"})
  void signsLikeTheSdkWithItsClockOffsetAndWithRotatedCredentials(String bucketUrl) {
    Instant localTime = Instant.parse("2027-01-01T22:59:58Z");
    Duration offset = Duration.ofHours(1);
    var oldCredentials = AwsCredentialsIdentity.create("old", "old-secret");
    var newCredentials = AwsSessionCredentialsIdentity.create("new", "new-secret", "session");
    SdkHttpRequest first =
        signWithSdk(
            bucketUrl, "first", new PutContent(CONTENT), oldCredentials, localTime.plus(offset));
    RequestTemplate template =
        RequestTemplate.fromRequest(first, "first", localTime, false).orElseThrow();
    String key = "a b/ü+*~%?#\r\n=&.pack";
    PutContent content = new PutContent(new byte[] {1, 2, 3});

    for (Instant now : List.of(localTime, localTime.plusSeconds(5))) {
      for (AwsCredentialsIdentity credentials : List.of(oldCredentials, newCredentials)) {
        SdkHttpRequest expected =
            signWithSdk(bucketUrl, key, content, credentials, now.plus(offset));
        String head =
            new String(template.encodeHead(key, content, Map.of(), credentials, now), UTF_8);

        assertThat(head).startsWith("PUT " + expected.encodedPath() + " HTTP/1.1\r\n");
        expected.forEachHeader(
            (name, values) ->
                assertThat(head)
                    .containsIgnoringCase("\n" + name + ": " + values.getFirst() + "\r\n"));
      }
    }
  }

  @Test
  void sendsLaterPutsOnOneConnectionWithTheHeadersOfTheFirst() throws IOException {
    try (ScriptedServer server = startServer(CREATED);
        ObjectStore store = openStore(server)) {
      List.of("a", "b", "c").forEach(key -> store.putIfAbsent(key, CONTENT));
    }

    assertThat(requests).extracting(Request::isFromSdk).containsExactly(true, false, false);
    assertThat(requests.get(2).clientPort).isEqualTo(requests.get(1).clientPort);
    assertThat(requests.get(2).path).isEqualTo("/bucket/prefix/c");
    Headers expected = new Headers(requests.getFirst().headers);
    List.of("amz-sdk-invocation-id", "amz-sdk-request", "authorization", "x-amz-date", "connection")
        .forEach(expected::remove);
    assertThat(expected)
        .containsKeys("if-none-match", "x-amz-server-side-encryption", "content-md5");
    assertThat(requests.get(2).headers).containsAllEntriesOf(expected);
  }

  @Test
  void sendsLaterRangedGetsDirectlyAndLeavesOtherResponsesToTheSdk() throws IOException {
    HttpHandler handler =
        exchange -> {
          String path = exchange.getRequestURI().getPath();
          if (path.endsWith("missing")) {
            respondWith(404, "<Error><Code>NoSuchKey</Code></Error>").handle(exchange);
          } else if (path.endsWith("whole")) {
            respondWith(200, "abcd").handle(exchange);
          } else {
            exchange.getResponseHeaders().add("Content-Range", "bytes 1-2/4");
            respondWith(206, path.endsWith("short") ? "b" : "bc").handle(exchange);
          }
        };
    try (ScriptedServer server = startServer(handler);
        ObjectStore store = openStore(server)) {
      for (String key : List.of("a", "b", "whole", "c")) {
        assertThat(store.getRange(key, 1, 2)).asString(UTF_8).isEqualTo("bc");
      }
      assertThatThrownBy(() -> store.getRange("short", 1, 2)).hasMessageContaining("short");
      assertThatThrownBy(() -> store.getRange("missing", 1, 2))
          .isInstanceOf(ObjectNotFoundException.class);
    }

    assertThat(requests.subList(0, 6))
        .extracting(Request::isFromSdk)
        .containsExactly(true, false, false, true, false, false);
    assertThat(requests.get(1).headers.getFirst("range")).isEqualTo("bytes=1-2");
  }

  @Test
  void exchangesWritePositionsAndMemberCountsWithABundledStore() throws IOException {
    String processId = UUID.randomUUID().toString();
    HttpHandler created =
        exchange -> {
          exchange
              .getResponseHeaders()
              .add(WritePosition.HEADER, processId + "/" + requests.size());
          exchange
              .getResponseHeaders()
              .add(MemberCountInterceptor.HEADER, Integer.toString(requests.size()));
          CREATED.handle(exchange);
        };
    try (ScriptedServer server = startServer(created);
        ObjectStore store = openStore(server)) {
      List.of("a", "b", "c").forEach(key -> store.putIfAbsent(key, CONTENT));

      assertThat(store.getWritePositions()).containsExactly(new WritePosition(processId, 3));
    }
    Headers headers = requests.getLast().headers;
    assertThat(headers.getFirst(WritePosition.HEADER)).isEqualTo(processId + "/2");
    assertThat(headers.getFirst(MemberCountInterceptor.HEADER)).isEqualTo("2");
    assertThat(headers.getFirst("x-amz-content-sha256")).startsWith("ca978112ca1bbdca");
  }

  @ParameterizedTest
  @ValueSource(ints = {204, 301, 400, 403, 409, 429, 500, 503})
  void returnsToTheSdkAfterAnyFailureButAConflict(int status) throws IOException {
    try (ScriptedServer server = startServer(CREATED, respondWith(status, ""), CREATED);
        ObjectStore store = openStore(server)) {
      List.of("a", "b", "c").forEach(key -> store.putIfAbsent(key, CONTENT));
    }

    assertThat(requests)
        .extracting(Request::isFromSdk)
        .containsExactly(true, false, status != 409, status != 409);
  }

  @Test
  void reportsTheCodeOfADenialAndAnObjectWithOtherContent() throws IOException {
    HttpHandler denied = failWith(403, "AccessDenied");
    try (ScriptedServer server =
            startServer(
                CREATED, failWith(412, "PreconditionFailed"), respondWith(200, "x"), denied);
        ObjectStore store = openStore(server)) {
      store.putIfAbsent("a", CONTENT);

      assertThatThrownBy(() -> store.putIfAbsent("b", CONTENT))
          .isInstanceOf(ObjectAlreadyExistsException.class);
      assertThatThrownBy(() -> store.putIfAbsent("c", CONTENT))
          .hasMessageContaining("code=AccessDenied");
    }
  }

  @Test
  void retriesOnANewConnectionAndThenThroughTheSdk() throws IOException {
    try (ScriptedServer server = startServer(CREATED, CREATED, _ -> {}, _ -> {}, CREATED);
        ObjectStore store = openStore(server)) {
      List.of("a", "b", "c", "d").forEach(key -> store.putIfAbsent(key, CONTENT));
    }

    assertThat(requests.get(4).path).isEqualTo("/bucket/prefix/c");
    assertThat(requests)
        .extracting(Request::isFromSdk)
        .containsExactly(true, false, false, false, true, false);
  }

  @Test
  void readsARefusalThatPrecedesTheEndOfTheBody() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
        DirectConnections connections =
            new DirectConnections(
                URI.create("http://127.0.0.1:" + server.getLocalPort()), () -> null, () -> 0)) {
      FutureTask<Integer> status =
          new FutureTask<>(
              () ->
                  connections
                      .sendRequest(HEAD, new byte[32 << 20], 0, Duration.ofSeconds(1))
                      .getCode());
      Thread.startVirtualThread(status);
      try (Socket socket = server.accept()) {
        assertThat(socket.getInputStream().readNBytes(HEAD.length)).isEqualTo(HEAD);
        socket
            .getOutputStream()
            .write("HTTP/1.1 412 Failed\r\ncontent-length: 0\r\n\r\n".getBytes(UTF_8));
      }

      assertThat(status.get()).isEqualTo(412);
    }
  }

  @Test
  void doesNotBypassAProxy() throws IOException {
    try (ScriptedServer proxy = startServer(CREATED);
        ScriptedServer server = new ScriptedServer(CREATED)) {
      Map<String, String> properties =
          Map.of(
              "http.proxyHost",
              proxy.getUrl().getHost(),
              "http.proxyPort",
              Integer.toString(proxy.getUrl().getPort()),
              "http.nonProxyHosts",
              "none.invalid");
      properties.forEach(System::setProperty);
      try (ObjectStore store = openStore(server)) {
        List.of("a", "b").forEach(key -> store.putIfAbsent(key, CONTENT));
      } finally {
        properties.keySet().forEach(System::clearProperty);
      }

      assertThat(server.getMethods()).isEmpty();
    }
  }

  @Test
  void usesTlsWithTheTrustedCertificateAndChecksTheHostName(@TempDir Path directory)
      throws Exception {
    runKeytool(directory, "-genkeypair -keyalg EC -dname CN=store -ext san=ip:127.0.0.1");
    runKeytool(directory, "-exportcert -rfc -file store.pem");
    char[] password = "password".toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(directory.resolve("keys.p12").toFile(), password), password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    HttpsServer https = HttpsServer.create();
    https.setHttpsConfigurator(new HttpsConfigurator(context));
    try (ScriptedServer server = new ScriptedServer(https, recordRequests(CREATED))) {
      S3Config config = createConfig(server, directory.resolve("store.pem"));
      URI otherName = URI.create("https://localhost:" + server.getUrl().getPort());
      try (ObjectStore store = S3ObjectStore.open(config);
          DirectConnections connections =
              new DirectConnections(
                  otherName, () -> S3Clients.createTlsSocketFactory(config), () -> 0)) {
        List.of("a", "b", "c").forEach(key -> store.putIfAbsent(key, CONTENT));

        assertThatThrownBy(() -> connections.sendRequest(HEAD, CONTENT, 0, Duration.ofSeconds(1)))
            .hasCauseInstanceOf(SSLHandshakeException.class);
      }
    }
    assertThat(requests).extracting(Request::isFromSdk).containsExactly(true, false, false);
    assertThat(requests.getLast().headers.getFirst("content-md5"))
        .isEqualTo("DMF1ucDxtqgxw5niaXcmYQ==");
  }

  private static void runKeytool(Path directory, String arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(
        Splitter.on(' ').splitToList(arguments + " -keystore keys.p12 -storepass password"));
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }

  @Test
  void failsARequestAtItsTimeout() throws Exception {
    AtomicLong nanos = new AtomicLong();
    CountDownLatch received = new CountDownLatch(1);
    CountDownLatch finished = new CountDownLatch(1);
    HttpHandler frozen =
        _ -> {
          received.countDown();
          Uninterruptibles.awaitUninterruptibly(finished);
        };

    Duration timeout = Duration.ofSeconds(10);
    try (ScriptedServer server = new ScriptedServer(frozen);
        DirectConnections connections =
            new DirectConnections(server.getUrl(), () -> null, nanos::get)) {
      FutureTask<?> request =
          new FutureTask<>(() -> connections.sendRequest(HEAD, CONTENT, 0, timeout));
      Thread.startVirtualThread(request);
      received.await();
      connections.closeExpired();
      assertThat(connections.getActiveCount()).isOne();

      nanos.set(timeout.toNanos());
      connections.closeExpired();

      assertThatThrownBy(request::get).hasCauseInstanceOf(SocketTimeoutException.class);
    } finally {
      finished.countDown();
    }
  }

  private static SdkHttpRequest signWithSdk(
      String bucketUrl,
      String key,
      PutContent content,
      AwsCredentialsIdentity credentials,
      Instant time) {
    SdkHttpRequest request =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.PUT)
            .uri(URI.create(bucketUrl + SdkHttpUtils.urlEncodeIgnoreSlashes(key)))
            .putHeader("If-None-Match", "*")
            .putHeader("Content-MD5", content.getMd5())
            .putHeader("Content-Length", Integer.toString(content.getBytes().length))
            .build();
    return AwsV4HttpSigner.create()
        .sign(
            signing ->
                signing
                    .identity(credentials)
                    .request(request)
                    .payload(ContentStreamProvider.fromByteArray(content.getBytes()))
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, "eu-west-3")
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false)
                    .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, false)
                    .putProperty(AwsV4HttpSigner.SIGNING_CLOCK, Clock.fixed(time, ZoneOffset.UTC)))
        .request();
  }

  private ScriptedServer startServer(HttpHandler... responses) throws IOException {
    return new ScriptedServer(recordRequests(responses));
  }

  /** The first PUT loads the SDK, so it can be slow enough for a hedge, which is not recorded. */
  private HttpHandler recordRequests(HttpHandler... responses) {
    return exchange -> {
      String path = exchange.getRequestURI().getPath();
      int index = 0;
      synchronized (this) {
        if (requests.isEmpty() || !path.equals(requests.getFirst().path)) {
          index = Math.min(requests.size(), responses.length - 1);
          requests.add(
              new Request(
                  path, exchange.getRemoteAddress().getPort(), exchange.getRequestHeaders()));
        }
      }
      responses[index].handle(exchange);
    };
  }

  private static ObjectStore openStore(ScriptedServer server) {
    return S3ObjectStore.open(createConfig(server, null));
  }

  private static S3Config createConfig(ScriptedServer server, Path trustedCertificate) {
    return new S3Config(
        StoreLocation.parse("s3://bucket/prefix"),
        List.of(server.getUrl()),
        S3Config.DEFAULT_REGION,
        new S3Credentials("key", "secret"),
        trustedCertificate,
        "alias/warehouse");
  }
}
