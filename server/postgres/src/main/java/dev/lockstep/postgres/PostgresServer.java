package dev.lockstep.postgres;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.Futures;
import dev.lockstep.common.PemFiles;
import dev.lockstep.common.TlsFiles;
import dev.lockstep.postgres.dialect.Dialect;
import dev.lockstep.postgres.session.CatalogCache;
import dev.lockstep.server.NodeConfig;
import dev.lockstep.server.NodeServices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the PostgreSQL protocol, with one virtual thread per connection. */
public final class PostgresServer implements AutoCloseable {
  static final int MAX_SESSIONS = 2_000;

  /** Above {@link #MAX_SESSIONS}, so that cancel requests and refusals still get through. */
  private static final int MAX_SOCKETS = MAX_SESSIONS + 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(PostgresServer.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration TOKEN_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  private final ServerSocket listener;
  private final @Nullable SSLContext tls;
  private final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();
  private final Semaphore socketPermits = new Semaphore(MAX_SOCKETS);
  private final CatalogCache catalogCache = new CatalogCache();
  private final SessionRegistry sessions;
  private final SecureRandom random = new SecureRandom();

  private PostgresServer(ServerSocket listener, @Nullable SSLContext tls, int maxSessions) {
    this.listener = listener;
    this.tls = tls;
    this.sessions = new SessionRegistry(maxSessions, random);
  }

  /** Binds the node's PostgreSQL port. Clients wait in the accept queue until {@link #serve}. */
  public static PostgresServer bind(NodeConfig.Network network) {
    return bind(network, MAX_SESSIONS);
  }

  static PostgresServer bind(NodeConfig.Network network, int maxSessions) {
    TlsFiles tlsFiles = network.security().tls();
    SSLContext tls = tlsFiles == null ? null : PemFiles.createSslContext(tlsFiles);
    try {
      return new PostgresServer(
          new ServerSocket(network.pgPort(), MAX_SOCKETS, network.listenAddress()),
          tls,
          maxSessions);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot listen on pg-port=%d: %s".formatted(network.pgPort(), e.getMessage()), e);
    }
  }

  /**
   * Starts accepting connections. Close this server before the node that owns {@code services}, or
   * in its drain.
   */
  public void serve(NodeServices services) {
    services
        .metrics()
        .addGauge("postgres_sessions", "Open PostgreSQL sessions", sessions::getSessionCount);
    Thread.ofVirtual().name("postgres-listener").start(() -> acceptConnections(services));
    Thread.ofVirtual().name("postgres-token-check").start(this::endRevokedSessions);
  }

  public int getPort() {
    return listener.getLocalPort();
  }

  /** An idle session sends no request that would find its token revoked. */
  private void endRevokedSessions() {
    while (!listener.isClosed()) {
      // Concurrent checks share their reads of the catalog.
      var _ =
          Futures.mapConcurrently(
              List.copyOf(connections), ClientConnection::endIfRevoked, Futures.VIRTUAL_THREADS);
      Uninterruptibles.sleepUninterruptibly(TOKEN_CHECK_INTERVAL);
    }
  }

  private void acceptConnections(NodeServices services) {
    Dialect dialect = new Dialect(services.engine(), services.admission().getMemoryBudget());
    while (!listener.isClosed()) {
      try {
        Socket socket = listener.accept();
        if (socketPermits.tryAcquire()) {
          startConnection(
              new ClientConnection(socket, tls, services, dialect, catalogCache, sessions, random));
        } else {
          socket.close();
        }
      } catch (IOException e) {
        if (!listener.isClosed()) {
          LOG.warn("accepting a PostgreSQL connection failed: {}", e.toString());
          Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
        }
      }
    }
  }

  private void startConnection(ClientConnection connection) {
    connections.add(connection);
    Thread.ofVirtual()
        .name("postgres-connection")
        .start(
            () -> {
              try {
                connection.serveClient();
              } finally {
                connections.remove(connection);
                socketPermits.release();
              }
            });
  }

  CatalogCache getCatalogCache() {
    return catalogCache;
  }

  /** Lets running statements finish, rolls back open transactions and closes all connections. */
  @Override
  public void close() {
    try {
      listener.close();
    } catch (IOException e) {
      LOG.warn("closing the PostgreSQL port failed", e);
    }
    connections.forEach(ClientConnection::stopReading);
    if (Uninterruptibles.tryAcquireUninterruptibly(socketPermits, MAX_SOCKETS, DRAIN_TIMEOUT)) {
      socketPermits.release(MAX_SOCKETS);
    }
    connections.forEach(ClientConnection::closeSocket);
  }
}
