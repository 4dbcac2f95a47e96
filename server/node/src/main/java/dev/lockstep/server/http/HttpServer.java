package dev.lockstep.server.http;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TimeSlices;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.server.auth.TokenStore;
import dev.lockstep.server.metrics.NodeMetrics;
import dev.lockstep.server.service.Admission;
import dev.lockstep.server.service.TcpKeepalive;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Serves routes over HTTP/1.1 on Netty's event loops. See journal/event-loop.md. */
public final class HttpServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4096;
  private static final int CORES_PER_LOOP = 4;
  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

  private final NioEventLoopGroup eventLoops;

  /** A new connection must not wait for the round of a busy loop. */
  private final NioEventLoopGroup acceptLoop;

  private final ConnectionLoops connectionLoops;
  private final @Nullable SSLContext tls;
  private final int port;
  private volatile @Nullable Dispatcher dispatcher;
  private volatile BooleanSupplier isStarved = () -> false;

  private HttpServer(InetSocketAddress listenAddress, @Nullable TlsFiles tlsFiles) {
    tls = tlsFiles == null ? null : PemFiles.createSslContext(tlsFiles);
    ThreadFactory threadFactory =
        TimeSlices.createShortSliceFactory(new DefaultThreadFactory("http", /* daemon= */ true));
    eventLoops =
        new NioEventLoopGroup(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_LOOP),
            threadFactory);
    connectionLoops =
        new ConnectionLoops(eventLoops, threadFactory, () -> isStarved.getAsBoolean());
    acceptLoop = new NioEventLoopGroup(1, threadFactory);
    // A loop sends all pending responses before it reads more requests.
    eventLoops.setIoRatio(100);
    connectionLoops.setIoRatio(100);
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(acceptLoop, connectionLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addHandlers(channel);
                  }
                });
    TcpKeepalive.OPTIONS.forEach(
        (option, value) -> bootstrap.childOption(NioChannelOption.of(option), value));
    ChannelFuture binding = bootstrap.bind(listenAddress).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new UncheckedIOException(
          new IOException("cannot serve HTTP on " + listenAddress, binding.cause()));
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /** Starts listening. Every request gets 503 until {@link #serveRoutes} is called. */
  public static HttpServer start(InetSocketAddress listenAddress, @Nullable TlsFiles tls) {
    return new HttpServer(listenAddress, tls);
  }

  public void serveRoutes(
      List<Route> routes,
      List<RouteGroup> extensions,
      TokenStore tokens,
      CorsPolicy cors,
      Admission admission,
      NodeMetrics metrics,
      BooleanSupplier isImpaired) {
    isStarved = admission.getQueryQueue()::isStarved;
    dispatcher = new Dispatcher(routes, extensions, tokens, cors, admission, metrics, isImpaired);
  }

  private void addHandlers(Channel channel) {
    if (tls != null) {
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      // The signature of a handshake would stall the loop.
      channel.pipeline().addLast(new SslHandler(engine, Futures.VIRTUAL_THREADS));
    }
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEADER_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES);
    channel
        .pipeline()
        .addLast(new HttpRequestDecoder(limits), new HttpResponseEncoder())
        .addLast(new HttpConnection(channel, this::handleRequest));
  }

  private void handleRequest(Request request, Response response) {
    Dispatcher current = dispatcher;
    if (current == null) {
      ErrorResponses.setError(
          response,
          new LockstepException(ErrorCode.UNAVAILABLE, "the node is starting"),
          ApiException::toJson);
      response.finishResponse(() -> {});
    } else {
      current.dispatchRequest(request, response);
    }
  }

  /** Returns the threads that read requests. Their tasks must not block. */
  public ScheduledExecutorService getEventLoops() {
    return eventLoops;
  }

  public int getPort() {
    return port;
  }

  @Override
  public void close() {
    for (NioEventLoopGroup loops : List.of(acceptLoop, eventLoops, connectionLoops)) {
      var _ =
          loops
              .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .awaitUninterruptibly();
    }
  }
}
