package dev.lockstep.cluster.rpc;

import com.google.common.net.HostAndPort;
import dev.lockstep.common.Futures;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import javax.net.ssl.SSLException;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** Opens the connections of a client. Thread-safe. */
final class Connector {
  /** Allows one retransmitted SYN. Later ones back off, which would prolong a partition. */
  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  /** Common networks forget an idle path after 30 s or more. The kernel's probes wake no thread. */
  static final int KEEP_ALIVE_SECONDS = 20;

  private final byte[] credential;
  private final String catalogId;
  private final @Nullable SslContext tls;

  Connector(RpcSecurity security) {
    credential = security.deriveCredential();
    catalogId = security.catalogId();
    try {
      tls =
          security.tls() == null
              ? null
              : SslContextBuilder.forClient()
                  .trustManager(security.tls().trustedCertificate().toFile())
                  .endpointIdentificationAlgorithm("HTTPS")
                  .build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot load the trusted certificate of " + security, e);
    }
  }

  /** Returns at once. Calls on the result wait until it is authenticated. */
  ClientConnection openConnection(Peer peer, String address, EventLoop eventLoop) {
    ClientConnection connection = new ClientConnection(peer, address, credential, catalogId);
    // Name resolution blocks.
    Futures.VIRTUAL_THREADS.execute(
        () -> {
          try {
            connectChannel(HostAndPort.fromString(address), eventLoop, connection);
          } catch (UnknownHostException | RuntimeException e) {
            eventLoop.execute(() -> connection.failConnection(e));
          }
        });
    return connection;
  }

  private void connectChannel(HostAndPort address, EventLoop eventLoop, ClientConnection connection)
      throws UnknownHostException {
    var _ =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) CONNECT_TIMEOUT.toMillis())
            // Closing a connection drops its unsent requests, which nobody awaits.
            .option(ChannelOption.SO_LINGER, 0)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEP_ALIVE_SECONDS)
            .option(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), KEEP_ALIVE_SECONDS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(
                              tls.newHandler(
                                  channel.alloc(), address.getHost(), address.getPort()));
                    }
                    channel.pipeline().addLast(connection);
                  }
                })
            .connect(
                new InetSocketAddress(
                    InetAddress.getAllByName(address.getHost())[0], address.getPort()))
            .addListener(
                result -> {
                  if (!result.isSuccess()) {
                    eventLoop.execute(() -> connection.failConnection(result.cause()));
                  }
                });
  }
}
