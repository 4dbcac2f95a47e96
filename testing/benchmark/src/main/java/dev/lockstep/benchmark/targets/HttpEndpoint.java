package dev.lockstep.benchmark.targets;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.HttpClientResponseHandler;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.jspecify.annotations.Nullable;

/**
 * A blocking HTTP/1.1 client for one server. It does all I/O on the calling thread, whereas the
 * JDK's client adds about 1 ms of handoffs between threads. Thread-safe.
 */
final class HttpEndpoint implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 2_000;
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_WRITE_BYTES = 128 << 10;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(25);

  /** A body of this size fits in the socket's buffer, so writing it cannot block. */
  static final int MAX_BUFFERED_BYTES = 8_192;

  private record Channel(Socket socket, DefaultBHttpClientConnection http)
      implements AutoCloseable {
    @Override
    public void close() throws IOException {
      socket.close();
    }
  }

  private final URI url;
  private final Set<Channel> busyChannels = ConcurrentHashMap.newKeySet();
  private final IdleConnections<Channel> idleChannels = new IdleConnections<>(IDLE_TIMEOUT);

  HttpEndpoint(URI url) {
    this.url = url;
  }

  /**
   * Sends a POST request, or a GET request if {@code body} is empty.
   *
   * @param timeout limits the write of the request, and each read of the response
   */
  <T> T sendRequest(
      String path,
      Map<String, String> headers,
      RequestBody body,
      Duration timeout,
      HttpClientResponseHandler<T> handler)
      throws IOException {
    long bodyBytes = body.content().size();
    ClassicHttpRequest request =
        new BasicClassicHttpRequest(bodyBytes == 0 ? "GET" : "POST", null, null, path);
    headers.forEach(request::addHeader);
    request.addHeader("Host", url.getAuthority());
    if (bodyBytes > 0) {
      request.addHeader("Content-Type", body.contentType());
      request.addHeader("Content-Length", bodyBytes);
      request.setEntity(
          new EntityTemplate(bodyBytes, null, null, output -> copyBody(body.content(), output)));
    }
    Channel idleChannel = idleChannels.pollConnection();
    Channel channel = idleChannel == null ? openChannel() : idleChannel;
    boolean isReusable = false;
    busyChannels.add(channel);
    try {
      channel.socket().setSoTimeout(Math.toIntExact(timeout.toMillis()));
      writeRequest(channel, request, bodyBytes > MAX_BUFFERED_BYTES ? timeout : null);
      ClassicHttpResponse response = channel.http().receiveResponseHeader();
      if (MessageSupport.canResponseHaveBody(response)) {
        channel.http().receiveResponseEntity(response);
      } else {
        response.setEntity(new ByteArrayEntity(new byte[0], null));
      }
      T result = handler.handleResponse(response);
      EntityUtils.consume(response.getEntity());
      isReusable =
          DefaultConnectionReuseStrategy.INSTANCE.keepAlive(
              request, response, HttpCoreContext.create());
      return result;
    } catch (IOException | HttpException e) {
      // If the server has restarted, the other connections are broken too.
      idleChannels.closeAll();
      throw new IOException("%s%s failed: %s".formatted(url, path, e), e);
    } finally {
      busyChannels.remove(channel);
      if (isReusable) {
        idleChannels.releaseConnection(channel);
      } else {
        IdleConnections.closeQuietly(channel);
      }
    }
  }

  boolean isResponsive() {
    try {
      return sendRequest("/health", Map.of(), RequestBody.EMPTY, HEALTH_TIMEOUT, _ -> true);
    } catch (IOException _) {
      return false;
    }
  }

  /** Makes the requests in progress throw. */
  void abortRequests() {
    busyChannels.forEach(IdleConnections::closeQuietly);
  }

  @Override
  public void close() {
    idleChannels.closeAll();
  }

  /** {@link ByteSource#copyTo} would make a system call for each 8 KiB. */
  private static void copyBody(ByteSource body, OutputStream output) throws IOException {
    byte[] buffer = new byte[(int) Math.min(body.size(), MAX_WRITE_BYTES)];
    try (InputStream input = body.openStream()) {
      for (int length; (length = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
        output.write(buffer, 0, length);
      }
    }
  }

  /** Sockets have no write timeout, so a timer closes the socket after {@code timeout}. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private static void writeRequest(
      Channel channel, ClassicHttpRequest request, @Nullable Duration timeout)
      throws IOException, HttpException {
    CompletableFuture<Boolean> write = new CompletableFuture<>();
    if (timeout != null) {
      write
          .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
          .exceptionally(
              _ -> {
                IdleConnections.closeQuietly(channel);
                return false;
              });
    }
    try {
      channel.http().sendRequestHeader(request);
      channel.http().sendRequestEntity(request);
      channel.http().flush();
    } finally {
      write.complete(true);
    }
  }

  private Channel openChannel() throws IOException {
    boolean usesTls = "https".equals(url.getScheme());
    int defaultPort = usesTls ? 443 : 80;
    int port = url.getPort() < 0 ? defaultPort : url.getPort();
    Socket socket = new TimedSocket();
    try {
      socket.setTcpNoDelay(true);
      socket.connect(
          new InetSocketAddress(requireNonNull(url.getHost()), port), CONNECT_TIMEOUT_MS);
      DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
      http.bind(usesTls ? startTls(socket) : socket);
      return new Channel(socket, http);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  private Socket startTls(Socket socket) throws IOException {
    SSLSocketFactory factory = (SSLSocketFactory) SSLSocketFactory.getDefault();
    SSLSocket tlsSocket =
        (SSLSocket) factory.createSocket(socket, url.getHost(), socket.getPort(), true);
    SSLParameters parameters = tlsSocket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    tlsSocket.setSSLParameters(parameters);
    return tlsSocket;
  }
}
