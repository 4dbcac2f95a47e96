package dev.lockstep.storeserver.peer;

import com.google.protobuf.MessageLite;
import dev.lockstep.storeserver.proto.ContentRequest;
import dev.lockstep.storeserver.proto.ReplicaRequest;
import dev.lockstep.storeserver.proto.ReplicaResponse;
import dev.lockstep.storeserver.replication.Member;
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

/** Another member, reached over HTTP. */
public final class PeerClient implements Member, Closeable {
  /** Bounds the memory that requests to a frozen peer can hold. */
  private static final int MAX_CONNECTIONS = 256;

  private static final Timeout POOL_TIMEOUT = Timeout.ofMilliseconds(250);
  private static final Timeout CONNECT_TIMEOUT = Timeout.ofSeconds(1);
  private static final Timeout RESPONSE_TIMEOUT = Timeout.ofSeconds(5);

  /** A peer answers an accept only after it has fetched the content. */
  private static final long MIN_FETCH_BYTES_PER_SECOND = 4 << 20;

  private final int memberIndex;
  private final HttpHost host;
  private final PeerProtocol protocol;
  private final CloseableHttpClient httpClient;
  private final AtomicInteger pendingCount = new AtomicInteger();

  public PeerClient(
      int memberIndex, URI url, PeerProtocol protocol, @Nullable SSLContext sslContext) {
    this.memberIndex = memberIndex;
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

  @Override
  public ReplicaResponse sendRequest(ReplicaRequest request) throws IOException {
    long fetchSeconds = request.getAccept().getVersion().getSize() / MIN_FETCH_BYTES_PER_SECOND;
    Timeout timeout = Timeout.ofSeconds(RESPONSE_TIMEOUT.toSeconds() + fetchSeconds);
    try (ClassicHttpResponse response = sendPost(PeerProtocol.REPLICA_PATH, request, timeout)) {
      return ReplicaResponse.parseFrom(openBody(response).readAllBytes());
    }
  }

  @Override
  public Optional<InputStream> openContent(ContentRequest request) throws IOException {
    ClassicHttpResponse response = sendPost(PeerProtocol.CONTENT_PATH, request, RESPONSE_TIMEOUT);
    if (response.getCode() == HttpStatus.SC_NOT_FOUND) {
      response.close();
      return Optional.empty();
    }
    return Optional.of(openBody(response));
  }

  @Override
  public int estimateCost() {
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

  private ClassicHttpResponse sendPost(String path, MessageLite message, Timeout timeout)
      throws IOException {
    byte[] body = message.toByteArray();
    HttpPost post = new HttpPost(path);
    post.setHeader(PeerProtocol.SIGNATURE_HEADER, protocol.signRequest(memberIndex, path, body));
    post.setHeader(PeerProtocol.KEY_ID_HEADER, protocol.getKeyIdHash());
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
