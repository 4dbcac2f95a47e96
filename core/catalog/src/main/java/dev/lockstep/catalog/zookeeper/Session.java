package dev.lockstep.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one ZooKeeper session connected, and replaces it when it expires.
 *
 * <p>ZooKeeper's own client waits two thirds of the session timeout on a frozen server, and sleeps
 * for up to 1 s before each reconnection. This class does neither: it resumes the session on the
 * next server with a new {@link Connection}.
 */
final class Session {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  /** Grows by this much with each round in which all servers time out: they may just be slow. */
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(1);

  /** While the others elect a leader, a session must not wait long for the frozen one. */
  private static final Duration FIRST_RESUME_TIMEOUT = Duration.ofMillis(250);

  private static final Duration MAX_HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * The timeout also grows after this many rounds of any failures. Not sooner: during an election
   * the live servers refuse at once, and a long wait for the frozen one would outlast the election.
   */
  private static final int ROUNDS_PER_TIMEOUT_INCREASE = 5;

  private static final Backoff RECONNECT_BACKOFF =
      new Backoff(Duration.ofMillis(50), Duration.ofMillis(400));

  /** Prepares a connection before it takes requests. */
  interface Initializer {
    void initializeConnection(Connection connection)
        throws ExecutionException, TimeoutException, InterruptedException;
  }

  private final ZooKeeperCatalogConfig config;
  private final MonotonicClock clock;
  private final RandomGenerator random;
  private final Initializer initializer;
  private final Runnable onSessionReplaced;
  private final Thread thread;
  private volatile List<InetSocketAddress> servers;

  // Only the session thread uses these.
  private SessionCredentials credentials = SessionCredentials.NEW_SESSION;
  private boolean replacementPending;
  private int consecutiveTimeoutCount;

  // Guarded by this. Requests read the volatile ones without it, so that they form no convoy.
  private volatile @Nullable Connection connection;
  private String lastFailure = "not connected yet";
  private volatile long connectionCount;
  private volatile boolean closed;

  Session(
      ZooKeeperCatalogConfig config,
      MonotonicClock clock,
      RandomGenerator random,
      Initializer initializer,
      Runnable onSessionReplaced) {
    this.config = config;
    this.servers = config.servers();
    this.clock = clock;
    this.random = random;
    this.initializer = initializer;
    this.onSessionReplaced = onSessionReplaced;
    this.thread = Thread.ofVirtual().name("catalog-session").unstarted(this::runConnectionLoop);
  }

  void start() {
    thread.start();
  }

  void setServers(List<InetSocketAddress> newServers) {
    servers = List.copyOf(newServers);
  }

  /** Returns a connection that has not failed, waiting for one until {@code deadlineNanos}. */
  Connection awaitConnection(long deadlineNanos) throws TimeoutException, InterruptedException {
    Connection current = connection;
    return current != null && !current.hasFailed() && !closed
        ? current
        : awaitNewConnection(deadlineNanos);
  }

  private synchronized Connection awaitNewConnection(long deadlineNanos)
      throws TimeoutException, InterruptedException {
    while (connection == null || connection.hasFailed() || closed) {
      long remainingNanos = deadlineNanos - clock.getNanos();
      if (closed || remainingNanos <= 0) {
        throw new TimeoutException(closed ? "the catalog client is closed" : lastFailure);
      }
      NANOSECONDS.timedWait(this, remainingNanos);
    }
    return connection;
  }

  long getConnectionCount() {
    return connectionCount;
  }

  void close() throws InterruptedException {
    Connection lastConnection;
    synchronized (this) {
      closed = true;
      lastConnection = connection;
      notifyAll();
    }
    if (lastConnection != null && !lastConnection.hasFailed()) {
      lastConnection.closeSession();
    }
    thread.interrupt();
    thread.join();
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private void runConnectionLoop() {
    int serverIndex = random.nextInt(servers.size());
    int failureCount = 0;
    try {
      while (!isClosed()) {
        List<InetSocketAddress> currentServers = servers;
        int serverCount = currentServers.size();
        int roundCount = failureCount / serverCount;
        int increaseCount =
            Math.max(
                consecutiveTimeoutCount / serverCount, roundCount / ROUNDS_PER_TIMEOUT_INCREASE);
        Duration timeout =
            increaseCount == 0 && !credentials.equals(SessionCredentials.NEW_SESSION)
                ? FIRST_RESUME_TIMEOUT
                : Comparators.min(
                    HANDSHAKE_TIMEOUT.multipliedBy(increaseCount + 1), MAX_HANDSHAKE_TIMEOUT);
        if (serveConnection(currentServers.get(serverIndex % serverCount), timeout)) {
          failureCount = 0;
        } else if (++failureCount % serverCount == 0) {
          Thread.sleep(RECONNECT_BACKOFF.getDelay(roundCount, random));
        }
        // In rotation, a frozen server is tried again only after all the others.
        serverIndex = (serverIndex + 1) % serverCount;
      }
    } catch (InterruptedException e) {
      LOG.debug("catalog session closed: session={}", credentials);
    }
  }

  /** Uses {@code server} until the connection fails. Returns whether it ever took requests. */
  private boolean serveConnection(InetSocketAddress server, Duration handshakeTimeout)
      throws InterruptedException {
    Connection candidate = null;
    boolean hasSession = false;
    try {
      candidate = new Connection(server, credentials, config, clock);
      candidate.awaitSession(handshakeTimeout);
      hasSession = true;
      initializer.initializeConnection(candidate);
      consecutiveTimeoutCount = 0;
      publishConnection(candidate);
      String failure = recordFailure(server, candidate.awaitFailure());
      if (!isClosed()) {
        LOG.warn("catalog connection lost: {}", failure);
      }
      return true;
    } catch (IOException | ExecutionException | TimeoutException | RuntimeException e) {
      consecutiveTimeoutCount = e instanceof TimeoutException ? consecutiveTimeoutCount + 1 : 0;
      LOG.debug("catalog connection failed: {}", recordFailure(server, e));
      return false;
    } finally {
      if (candidate != null) {
        discardConnection(candidate, hasSession);
      }
    }
  }

  private void publishConnection(Connection candidate) {
    synchronized (this) {
      // In this order, because no request may use the connection under the previous count.
      connectionCount = connectionCount + 1;
      connection = candidate;
      notifyAll();
    }
    if (replacementPending) {
      replacementPending = false;
      LOG.warn(
          "catalog session expired and was replaced: session={}", candidate.getNextCredentials());
      onSessionReplaced.run();
    }
  }

  private void discardConnection(Connection candidate, boolean hasSession) {
    candidate.fail(new IOException("the connection is closed"));
    if (candidate.isSessionExpired()) {
      credentials = SessionCredentials.NEW_SESSION;
      replacementPending = true;
    } else if (hasSession) {
      credentials = candidate.getNextCredentials();
    }
    candidate.disconnect();
  }

  private synchronized String recordFailure(InetSocketAddress server, Exception cause) {
    lastFailure =
        "server=%s:%d cause=%s"
            .formatted(server.getHostString(), server.getPort(), Throwables.getRootCause(cause));
    return lastFailure;
  }
}
