package dev.lockstep.server.http;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.service.Admission;
import dev.lockstep.server.service.TcpKeepalive;
import io.helidon.common.socket.SocketOptions;
import io.helidon.common.tls.Tls;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.WebServerConfig;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import io.helidon.webserver.http1.Http1Config;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves routes on Helidon, with one virtual thread per connection. */
public final class HttpServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4096;

  private final WebServer server;
  private volatile @Nullable Dispatcher dispatcher;

  private HttpServer(InetSocketAddress listenAddress, @Nullable TlsFiles tls) {
    WebServerConfig.Builder builder =
        WebServer.builder()
            .address(listenAddress.getAddress())
            .port(listenAddress.getPort())
            .backlog(ACCEPT_BACKLOG)
            .shutdownHook(false)
            // Helidon's NIO sockets write 8 KiB per system call; see journal/bulk-transfer.md.
            .useNio(false)
            .connectionOptions(HttpServer::configureSocket)
            .addProtocol(
                Http1Config.builder().addReceiveListener(CurrentConnection.LISTENER).build())
            .routing(routing -> routing.any(this::handleRequest));
    if (tls != null) {
      builder.tls(Tls.builder().sslContext(PemFiles.createSslContext(tls)).build());
    }
    server = builder.build();
  }

  private static void configureSocket(SocketOptions.Builder options) {
    options.tcpNoDelay(true).socketKeepAlive(true);
    TcpKeepalive.OPTIONS.forEach(options::putSocketOption);
  }

  /** Starts listening. Every request gets 503 until {@link #serveRoutes} is called. */
  public static HttpServer start(InetSocketAddress listenAddress, @Nullable TlsFiles tls) {
    HttpServer httpServer = new HttpServer(listenAddress, tls);
    if (!httpServer.server.start().isRunning()) {
      throw new UncheckedIOException(new IOException("cannot serve HTTP on " + listenAddress));
    }
    return httpServer;
  }

  public void serveRoutes(
      List<Route> routes,
      List<RouteGroup> extensions,
      TokenStore tokens,
      Admission admission,
      NodeMetrics metrics) {
    dispatcher = new Dispatcher(routes, extensions, tokens, admission, metrics);
  }

  private void handleRequest(ServerRequest request, ServerResponse response) {
    Dispatcher current = dispatcher;
    if (current == null) {
      Dispatcher.sendError(
          request,
          new RequestBody(request),
          response,
          new LockstepException(ErrorCode.UNAVAILABLE, "the node is starting"),
          ApiException::toJson);
    } else {
      current.dispatchRequest(request, response);
    }
  }

  public int getPort() {
    return server.port();
  }

  @Override
  public void close() {
    server.stop();
  }
}
