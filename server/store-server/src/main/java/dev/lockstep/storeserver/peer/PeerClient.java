package dev.lockstep.storeserver.peer;

import com.google.protobuf.MessageLite;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.MemberStatus;
import dev.lockstep.storeserver.proto.Placement;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/** Another process, reached over HTTP. */
final class PeerClient implements Closeable {
  /** Bounds the memory that requests to a frozen peer can hold. */
  private static final int MAX_CONNECTIONS = 256;

  private static final Timeout POOL_TIMEOUT = Timeout.ofMilliseconds(250);
  private static final Timeout CONNECT_TIMEOUT = Timeout.ofSeconds(1);
  private static final Timeout RESPONSE_TIMEOUT = Timeout.ofSeconds(5);

  /** A peer answers an accept only after it has fetched the content. */
  private static final long MIN_FETCH_BYTES_PER_SECOND = 4 << 20;

  private final HttpHost host;
  private final PeerProtocol protocol;
  private final CloseableHttpClient httpClient;
  private final AtomicInteger pendingCount = new AtomicInteger();

  PeerClient(URI url, PeerProtocol protocol, @Nullable SSLContext sslContext) {
    this.host = HttpHost.create(url);
    this.protocol = protocol;
    var connections =
        PoolingHttpClientConnectionManagerBuilder.create()
            .setMaxConnTotal(MAX_CONNECTIONS)
            .setMaxConnPerRoute(MAX_CONNECTIONS)
            .setDefaultConnectionConfig(
                ConnectionConfig.custom()
                    .setConnectTimeout(CONNECT_TIMEOUT)
                    .setSocketTimeout(RESPONSE_TIMEOUT)
                    .build());
    if (sslContext != null) {
      connections.setTlsSocketStrategy(new DefaultClientTlsStrategy(sslContext));
    }
    httpClient =
        HttpClients.custom()
            .setConnectionManager(connections.build())
            .disableAutomaticRetries()
            .disableAuthCaching()
            .disableConnectionState()
            .disableContentCompression()
            .disableCookieManagement()
            .disableRedirectHandling()
            .build();
  }

  MemberStatus sendPlacement(String path, Placement placement, Timeout timeout) throws IOException {
    try (ClassicHttpResponse response =
        sendPost(PeerProtocol.ANY_RECEIVER, path, placement, timeout)) {
      return MemberStatus.parseFrom(openBody(response).readAllBytes());
    }
  }

  ReplicaResponse sendRequest(String receiver, ReplicaRequest request) throws IOException {
    long fetchSeconds = request.getAccept().getVersion().getSize() / MIN_FETCH_BYTES_PER_SECOND;
    Timeout timeout = Timeout.ofSeconds(RESPONSE_TIMEOUT.toSeconds() + fetchSeconds);
    try (ClassicHttpResponse response =
        sendPost(receiver, PeerProtocol.REPLICA_PATH, request, timeout)) {
      return ReplicaResponse.parseFrom(openBody(response).readAllBytes());
    }
  }

  Optional<InputStream> openContent(String receiver, ContentRequest request) throws IOException {
    ClassicHttpResponse response =
        sendPost(receiver, PeerProtocol.CONTENT_PATH, request, RESPONSE_TIMEOUT);
    if (response.getCode() == HttpStatus.SC_NOT_FOUND) {
      response.close();
      return Optional.empty();
    }
    return Optional.of(openBody(response));
  }

  int getPendingCount() {
    return pendingCount.get();
  }

  @Override
  public void close() {
    httpClient.close(CloseMode.IMMEDIATE);
  }

  @Override
  public String toString() {
    return host.toURI();
  }

  private ClassicHttpResponse sendPost(
      String receiver, String path, MessageLite message, Timeout timeout) throws IOException {
    byte[] body = message.toByteArray();
    HttpPost post = new HttpPost(path);
    post.setHeader(PeerProtocol.SIGNATURE_HEADER, protocol.signRequest(receiver, path, body));
    post.setEntity(new ByteArrayEntity(body, ContentType.APPLICATION_OCTET_STREAM));
    post.setConfig(
        RequestConfig.custom()
            .setConnectionRequestTimeout(POOL_TIMEOUT)
            .setResponseTimeout(timeout)
            .setProtocolUpgradeEnabled(false)
            .build());
    pendingCount.incrementAndGet();
    try {
      return httpClient.executeOpen(host, post, null);
    } finally {
      pendingCount.decrementAndGet();
    }
  }

  private InputStream openBody(ClassicHttpResponse response) throws IOException {
    if (response.getCode() == HttpStatus.SC_OK) {
      return response.getEntity().getContent();
    }
    response.close();
    throw new IOException(
        response.getCode() == HttpStatus.SC_FORBIDDEN
            ? "%s has a different access key id, secret access key or member list".formatted(host)
            : "%s answered with status=%d".formatted(host, response.getCode()));
  }
}
