package dev.lockstep.storage.s3;

import static java.util.Objects.requireNonNull;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.io.Closer;
import org.jspecify.annotations.Nullable;

/**
 * A pool of HTTP connections to one server. Thread-safe.
 *
 * <p>Its sockets have no timeout, because each timed read of a virtual thread wakes the JVM's timer
 * thread twice. {@link #closeExpired} ends blocked reads and writes instead.
 */
final class DirectConnections implements AutoCloseable {
  /** Up to this size, copying the body behind the head is cheaper than a second system call. */
  private static final int MAX_COPIED_BYTES = 64 << 10;

  /** A server that ignores a range sends the whole object, so its connection is closed instead. */
  private static final int MAX_SKIPPED_BYTES = 64 << 10;

  private static final int HTTP_PORT = 80;
  private static final int HTTPS_PORT = 443;

  private static final class Connection {
    /** Closing a TLS socket can block on its writer, so this is always the underlying socket. */
    final Socket socket = new Socket();

    final DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
    OutputStream output = OutputStream.nullOutputStream();
    volatile long deadlineNanos;
  }

  /** {@code body} is null unless the status is 206 and the body has the expected length. */
  @SuppressWarnings("ArrayRecordComponent")
  record Response(HttpResponse head, byte @Nullable [] body) {
    int getCode() {
      return head.getCode();
    }
  }

  private final URI url;
  private final Supplier<SSLSocketFactory> tlsSockets;
  private final MonotonicClock clock;
  private final Set<Connection> activeConnections = ConcurrentHashMap.newKeySet();
  private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
  private volatile boolean isClosed;

  DirectConnections(URI url, Supplier<SSLSocketFactory> tlsSockets, MonotonicClock clock) {
    this.url = url;
    this.tlsSockets = tlsSockets;
    this.clock = clock;
  }

  int getActiveCount() {
    return activeConnections.size();
  }

  /** Sends an idempotent request, whose response should have up to {@code expectedLength} bytes. */
  Response sendRequest(byte[] head, byte[] body, int expectedLength, Duration timeout)
      throws IOException {
    Connection idleConnection = idleConnections.pollFirst();
    if (idleConnection != null) {
      try {
        return sendRequest(idleConnection, head, body, expectedLength, timeout);
      } catch (IOException e) {
        // A server may close an idle connection at any time, and MinIO does so after a 412.
        if (hasExpired(idleConnection) || isClosed) {
          throw e;
        }
      }
    }
    return sendRequest(new Connection(), head, body, expectedLength, timeout);
  }

  private Response sendRequest(
      Connection connection, byte[] head, byte[] body, int expectedLength, Duration timeout)
      throws IOException {
    connection.deadlineNanos = clock.getNanos() + timeout.toNanos();
    activeConnections.add(connection);
    boolean isReusable = false;
    try {
      if (!connection.socket.isConnected()) {
        openConnection(connection);
      }
      try {
        writeRequest(connection.output, head, body);
      } catch (SocketException e) {
        // MinIO sends a 412 without reading the body, and then closes the connection.
        HttpResponse refusal = readHead(connection.http);
        if (refusal.getCode() == HttpStatus.SC_OK) {
          throw e;
        }
        return new Response(refusal, null);
      }
      ClassicHttpResponse response = readHead(connection.http);
      byte[] content = null;
      if (MessageSupport.canResponseHaveBody(response)) {
        connection.http.receiveResponseEntity(response);
        HttpEntity entity = response.getEntity();
        if (response.getCode() == HttpStatus.SC_PARTIAL_CONTENT
            && entity.getContentLength() > 0
            && entity.getContentLength() <= expectedLength) {
          content = new byte[(int) entity.getContentLength()];
          ByteStreams.readFully(entity.getContent(), content);
        } else if (entity.getContentLength() > MAX_SKIPPED_BYTES) {
          return new Response(response, null);
        }
        EntityUtils.consume(entity);
      }
      isReusable = DefaultConnectionReuseStrategy.INSTANCE.keepAlive(null, response, null);
      return new Response(response, content);
    } catch (IOException | HttpException e) {

      throw hasExpired(connection)
          ? new SocketTimeoutException("no response within timeout=" + timeout)
          : new IOException(e.toString(), e);
    } finally {
      releaseConnection(connection, isReusable);
    }
  }

  private void openConnection(Connection connection) throws IOException {
    boolean isTls = "https".equals(url.getScheme());
    String host = requireNonNull(url.getHost());
    int defaultPort = isTls ? HTTPS_PORT : HTTP_PORT;
    int port = url.getPort() < 0 ? defaultPort : url.getPort();
    Socket socket = connection.socket;
    socket.setTcpNoDelay(true);
    socket.connect(
        new InetSocketAddress(host, port), Math.toIntExact(S3Clients.CONNECT_TIMEOUT.toMillis()));
    if (isTls) {
      SSLSocket tlsSocket =
          (SSLSocket) tlsSockets.get().createSocket(socket, host, port, /* autoClose= */ true);
      SSLParameters parameters = tlsSocket.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      tlsSocket.setSSLParameters(parameters);
      socket = tlsSocket;
    }
    connection.http.bind(socket);
    connection.output = socket.getOutputStream();
  }

  private static void writeRequest(OutputStream output, byte[] head, byte[] body)
      throws IOException {
    if (body.length <= MAX_COPIED_BYTES) {
      output.write(Bytes.concat(head, body));
    } else {
      output.write(head);
      output.write(body);
    }
  }

  private static ClassicHttpResponse readHead(DefaultBHttpClientConnection http)
      throws IOException, HttpException {
    ClassicHttpResponse response;
    do {
      response = http.receiveResponseHeader();
    } while (response.getCode() < HttpStatus.SC_SUCCESS);
    return response;
  }

  private void releaseConnection(Connection connection, boolean isReusable) {
    if (!activeConnections.remove(connection) || !isReusable) {
      Closer.closeQuietly(connection.socket);
      return;
    }
    connection.deadlineNanos = clock.getNanos() + S3Clients.MAX_IDLE_TIME.toNanos();
    idleConnections.addFirst(connection);
    if (isClosed) {
      closeIdleConnections();
    }
  }

  /** Fails the requests that have timed out, and closes connections that were idle for too long. */
  void closeExpired() {
    for (Collection<Connection> connections : List.of(activeConnections, idleConnections)) {
      for (Connection connection : List.copyOf(connections)) {
        if (hasExpired(connection) && connections.remove(connection)) {
          Closer.closeQuietly(connection.socket);
        }
      }
    }
  }

  private boolean hasExpired(Connection connection) {
    return clock.getNanos() - connection.deadlineNanos >= 0;
  }

  private void closeIdleConnections() {
    for (Connection idle = idleConnections.poll(); idle != null; idle = idleConnections.poll()) {
      Closer.closeQuietly(idle.socket);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    activeConnections.forEach(connection -> Closer.closeQuietly(connection.socket));
    closeIdleConnections();
  }
}
