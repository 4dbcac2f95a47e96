package dev.lockstep.catalog.zookeeper;

import com.google.common.base.Throwables;
import dev.lockstep.catalog.Catalog;
import dev.lockstep.catalog.CatalogPaths;
import dev.lockstep.catalog.Entry;
import dev.lockstep.catalog.Listeners;
import dev.lockstep.catalog.Operation;
import dev.lockstep.catalog.TransactionResult;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.RemoteClock;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;

/**
 * The catalog on a ZooKeeper ensemble (3.6 or later), through one session. Reads are retried on
 * another server until the request timeout; a transaction is sent at most once.
 */
public final class ZooKeeperCatalog implements Catalog {
  private final MonotonicClock clock = MonotonicClock.SYSTEM;
  private final RemoteClock leaderClock = new RemoteClock(clock);
  private final RandomGenerator random = new SecureRandom();
  private final Listeners sessionListeners = new Listeners();
  private final ZooKeeperCatalogConfig config;
  private final ZnodeLayout layout;
  private final List<ACL> acl;
  private final Watches watches;
  private final Session session;

  private ZooKeeperCatalog(ZooKeeperCatalogConfig config) {
    this.config = config;
    this.layout = new ZnodeLayout(config.chroot());
    this.acl =
        config.secret() == null
            ? ZooDefs.Ids.CREATOR_ALL_ACL
            : DigestAccess.createAcl(config.secret());
    this.watches = new Watches(layout);
    this.session =
        new Session(
            config,
            clock,
            random,
            this::initializeConnection,
            () -> Thread.startVirtualThread(sessionListeners::runAll));
  }

  /** Returns at once and connects in the background, so the ensemble need not be up yet. */
  public static ZooKeeperCatalog connect(ZooKeeperCatalogConfig config) {
    ZooKeeperCatalog catalog = new ZooKeeperCatalog(config);
    catalog.session.start();
    return catalog;
  }

  /** Replaces the configured servers, for the next connections. */
  public void setServers(List<InetSocketAddress> servers) {
    session.setServers(servers);
  }

  @Override
  public Optional<Entry> read(String path) {
    return readBehindBarrier(new ReadRequest.GetEntry(path));
  }

  @Override
  public Optional<Entry> readStale(String path) {
    return readReplica(new ReadRequest.GetEntry(path));
  }

  /** Like {@link #readStale}, for an entry of another catalog on the same ensemble. */
  public Optional<Entry> readStaleInChroot(String chroot, String path) {
    return readWithRetries(
        path,
        connection -> new ReadRequest.GetEntry(path).send(connection, new ZnodeLayout(chroot)));
  }

  @Override
  public List<String> list(String directory) {
    return readBehindBarrier(new ReadRequest.ListNames(directory));
  }

  @Override
  public List<Entry> listEntries(String directory) {
    return readBehindBarrier(new ReadRequest.ListEntries(directory));
  }

  @Override
  public List<Entry> listEntriesStale(String directory) {
    return readReplica(new ReadRequest.ListEntries(directory));
  }

  @Override
  public TransactionResult transact(List<Operation> operations) {
    Operation.checkTransaction(operations);
    MultiRequest request = new MultiRequest(operations, layout, acl, random);
    long deadlineNanos = getDeadlineNanos();
    try {
      Connection connection = session.awaitConnection(deadlineNanos);
      request.getParentZnodes().forEach(znode -> connection.createIfAbsent(znode, acl));
      long sentAtNanos = clock.getNanos();
      List<OpResult> results =
          connection.awaitResponse(connection.multi(request.getOps()), deadlineNanos);
      MultiRequest.findUpdateTime(results)
          .ifPresent(time -> leaderClock.recordResponse(time, sentAtNanos));
      return request.decodeResponse(results);
    } catch (ExecutionException | TimeoutException e) {
      return new TransactionResult.Unknown(Throwables.getRootCause(e).toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return new TransactionResult.Unknown("the request was interrupted");
    }
  }

  @Override
  public Subscription watch(String path, Runnable listener) {
    CatalogPaths.checkPath(path);
    return watches.addListener(path, listener);
  }

  @Override
  public Subscription watchSession(Runnable listener) {
    return sessionListeners.add(listener);
  }

  @Override
  public long getConnectionId() {
    return session.getConnectionCount();
  }

  @Override
  public Optional<Instant> estimateServerTime() {
    return leaderClock.estimateTime();
  }

  @Override
  public void restrictAccess() {
    try {
      Connection connection = session.awaitConnection(getDeadlineNanos());
      new AclRestriction(connection, acl, this::getDeadlineNanos).restrictCatalog(layout);
    } catch (ExecutionException | TimeoutException e) {
      throw createUnavailableException("/", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createUnavailableException("/", e);
    }
  }

  @Override
  public void close() {
    watches.close();
    try {
      session.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> T readBehindBarrier(ReadRequest<T> request) {
    return readWithRetries(
        request.path(), connection -> connection.getReadBarrier().submitRead(request));
  }

  private <T> T readReplica(ReadRequest<T> request) {
    return readWithRetries(request.path(), connection -> request.send(connection, layout));
  }

  private <T> T readWithRetries(String path, Function<Connection, CompletableFuture<T>> sender) {
    CatalogPaths.checkPath(path);
    long deadlineNanos = getDeadlineNanos();
    try {
      while (true) {
        Connection connection = session.awaitConnection(deadlineNanos);
        try {
          return connection.awaitResponse(sender.apply(connection), deadlineNanos);
        } catch (ExecutionException e) {
          if (!connection.hasFailed()) {
            throw createUnavailableException(path, e);
          }
        }
      }
    } catch (TimeoutException e) {
      throw createUnavailableException(path, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createUnavailableException(path, e);
    }
  }

  private void initializeConnection(Connection connection)
      throws ExecutionException, TimeoutException, InterruptedException {
    long deadlineNanos = getDeadlineNanos();
    String barrier = layout.getBarrierZnode();
    try {
      if (connection.awaitResponse(connection.getData(barrier), deadlineNanos).isEmpty()) {
        // The barrier is created last, so its existence implies the rest.
        connection.createIfAbsent(layout.getMarkerDirectory(), acl);
        connection.createIfAbsent(barrier, acl);
        connection.awaitResponse(connection.writeBarrier(barrier), deadlineNanos);
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof KeeperException.NoAuthException
          || e.getCause() instanceof KeeperException.NoNodeException) {
        throw new LockstepException(
            ErrorCode.UNAUTHENTICATED,
            "access to chroot=%s is denied; check the catalog secret".formatted(config.chroot()));
      }
      throw e;
    }
    watches.installAll(connection);
  }

  private long getDeadlineNanos() {
    return clock.getNanos() + config.requestTimeout().toNanos();
  }

  private static LockstepException createUnavailableException(String path, Exception cause) {
    return new LockstepException(
        ErrorCode.UNAVAILABLE,
        "the catalog did not answer a read of path=%s: %s"
            .formatted(path, Throwables.getRootCause(cause)),
        cause);
  }
}
