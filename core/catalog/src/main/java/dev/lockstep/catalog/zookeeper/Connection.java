package dev.lockstep.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.lockstep.common.LazyTimeouts;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.ACL;

/**
 * One socket to one ZooKeeper server. Requests are pipelined and the server executes them in order.
 * A connection never reconnects: after its first failure, every request on it fails.
 */
final class Connection {
  /** A server that answers nothing for this long, while a request waits, is treated as frozen. */
  static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(1500);

  private static final byte[] NO_DATA = {};

  /**
   * Makes all calls of ZooKeeper's client, in order. Its socket thread shares monitors with the
   * callers, and would wait behind a virtual thread for as long as that waits for a carrier. See
   * journal/bugs/catalog-client-waits-for-carriers.md.
   */
  private static final Executor SENDER =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          NANOSECONDS,
          new LinkedTransferQueue<>(),
          Thread.ofPlatform().name("catalog-sender").daemon().factory());

  private final CompletableFuture<Exception> failure = new CompletableFuture<>();
  private final Set<CompletableFuture<?>> pendingResponses = ConcurrentHashMap.newKeySet();
  private final Set<String> existingZnodes = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> connected = newResponse();
  private final ClientHandle handle;
  private final ReadBarrier readBarrier;
  private final MonotonicClock clock;
  private volatile long lastResponseNanos;
  private volatile boolean sessionExpired;

  Connection(
      InetSocketAddress server,
      SessionCredentials session,
      ZooKeeperCatalogConfig config,
      MonotonicClock clock)
      throws IOException {
    this.clock = clock;
    this.lastResponseNanos = clock.getNanos();
    this.readBarrier = new ReadBarrier(this, new ZnodeLayout(config.chroot()));
    this.handle = ClientHandle.open(server, session, config, this::handleStateChange);
  }

  /** Waits until the server has created or resumed the session. */
  void awaitSession(Duration timeout)
      throws ExecutionException, TimeoutException, InterruptedException {
    // ZooKeeper sends no event when a first connection is refused, but it fails queued requests.
    var _ = getData("/");
    connected.get(timeout.toNanos(), NANOSECONDS);
  }

  /** Returns what the next connection needs to resume the session of this one. */
  SessionCredentials getNextCredentials() {
    return SessionCredentials.copyFrom(handle);
  }

  /** Waits for {@code response}, and fails this connection if its server appears frozen. */
  <T> T awaitResponse(CompletableFuture<T> response, long deadlineNanos)
      throws ExecutionException, TimeoutException, InterruptedException {
    while (true) {
      long waitNanos = Math.min(deadlineNanos - clock.getNanos(), RESPONSE_TIMEOUT.toNanos());
      try {
        LazyTimeouts.awaitFuture(response, Duration.ofNanos(waitNanos));
        return response.get();
      } catch (TimeoutException e) {
        if (waitNanos < RESPONSE_TIMEOUT.toNanos()) {
          throw e;
        }
        if (clock.hasElapsed(lastResponseNanos, RESPONSE_TIMEOUT)) {
          fail(new TimeoutException("no response for " + RESPONSE_TIMEOUT.toMillis() + " ms"));
        }
      }
    }
  }

  ReadBarrier getReadBarrier() {
    return readBarrier;
  }

  CompletableFuture<Optional<byte[]>> getData(String znode) {
    CompletableFuture<Optional<byte[]>> response = newResponse();
    sendRequest(
        () ->
            handle.getData(
                znode,
                false,
                (code, _, _, data, _) ->
                    complete(response, code, Code.NONODE, () -> Optional.ofNullable(data)),
                null));
    return response;
  }

  /** Returns the names of the children of {@code znode}, or none if it does not exist. */
  CompletableFuture<List<String>> getChildren(String znode) {
    CompletableFuture<List<String>> response = newResponse();
    sendRequest(
        () ->
            handle.getChildren(
                znode,
                false,
                (code, _, _, children) ->
                    complete(
                        response, code, Code.NONODE, () -> children == null ? List.of() : children),
                null));
    return response;
  }

  /** Returns the ACL of {@code znode}, or an empty one if it does not exist. */
  CompletableFuture<List<ACL>> getAcl(String znode) {
    CompletableFuture<List<ACL>> response = newResponse();
    sendRequest(
        () ->
            handle.getACL(
                znode,
                null,
                (code, _, _, acl, _) ->
                    complete(response, code, Code.NONODE, () -> acl == null ? List.of() : acl),
                null));
    return response;
  }

  /** Replaces the ACL of {@code znode}, if it exists. */
  CompletableFuture<Boolean> setAcl(String znode, List<ACL> acl) {
    CompletableFuture<Boolean> response = newResponse();
    sendRequest(
        () ->
            handle.setACL(
                znode,
                acl,
                -1,
                (code, _, _, _) -> complete(response, code, Code.NONODE, () -> true),
                null));
    return response;
  }

  /** Commits a write through the quorum. Later reads on this connection are at least that new. */
  CompletableFuture<Boolean> writeBarrier(String znode) {
    CompletableFuture<Boolean> response = newResponse();
    sendRequest(
        () ->
            handle.setData(
                znode,
                NO_DATA,
                -1,
                (code, _, _, _) -> complete(response, code, Code.OK, () -> true),
                null));
    return response;
  }

  CompletableFuture<List<OpResult>> multi(List<Op> ops) {
    CompletableFuture<List<OpResult>> response = newResponse();
    sendRequest(
        () ->
            handle.multi(
                ops,
                (code, _, _, results) -> {
                  // A failed condition has a result for each operation; a lost connection has none.
                  boolean answered = results != null && !isSessionFailure(Code.get(code));
                  complete(response, answered ? Code.OK.intValue() : code, Code.OK, () -> results);
                },
                null));
    return response;
  }

  /**
   * Creates {@code znode} and its ancestors unless they are known to exist. A failure, such as a
   * missing right on an existing ancestor, surfaces in the later request that needs the znode.
   */
  void createIfAbsent(String znode, List<ACL> acl) {
    if (znode.isEmpty() || existingZnodes.contains(znode)) {
      return;
    }
    createIfAbsent(ZnodeLayout.getParentZnode(znode), acl);
    sendRequest(
        () ->
            handle.create(
                znode,
                NO_DATA,
                acl,
                CreateMode.PERSISTENT,
                (code, _, _, _) -> {
                  if (code == Code.OK.intValue() || code == Code.NODEEXISTS.intValue()) {
                    existingZnodes.add(znode);
                  }
                },
                null));
  }

  /** Runs {@code listener} on each change at or below {@code znode}, and once it is installed. */
  void addWatch(String znode, Runnable listener) {
    sendRequest(
        () ->
            handle.addWatch(
                znode,
                _ -> listener.run(),
                AddWatchMode.PERSISTENT_RECURSIVE,
                (_, _, _) -> listener.run(),
                null));
  }

  void removeWatch(String znode) {
    sendRequest(
        () -> handle.removeAllWatches(znode, Watcher.WatcherType.Any, true, (_, _, _) -> {}, null));
  }

  /** Blocks until this connection fails, and returns the cause. */
  Exception awaitFailure() throws ExecutionException, InterruptedException {
    return failure.get();
  }

  boolean hasFailed() {
    return failure.isDone();
  }

  boolean isSessionExpired() {
    return sessionExpired;
  }

  /** Fails every pending and future request with {@code cause}. */
  void fail(Exception cause) {
    failure.complete(cause);
    pendingResponses.forEach(response -> response.completeExceptionally(cause));
  }

  /** Closes the socket but keeps the session, so that another connection can resume it. */
  void disconnect() {
    Thread.startVirtualThread(handle::disconnect);
  }

  /** Ends the session. If the server does not answer in time, the session expires instead. */
  void closeSession() throws InterruptedException {
    handle.close();
  }

  private void sendRequest(Runnable request) {
    SENDER.execute(
        () -> {
          try {
            request.run();
          } catch (RuntimeException e) {
            fail(e);
          }
        });
  }

  private <T> CompletableFuture<T> newResponse() {
    CompletableFuture<T> response = new CompletableFuture<>();
    pendingResponses.add(response);
    if (hasFailed()) {
      response.completeExceptionally(failure.resultNow());
    }
    return response;
  }

  @SuppressWarnings("UndefinedEquals") // pendingResponses compares futures by identity.
  private <T> void complete(
      CompletableFuture<T> response, int resultCode, Code acceptedCode, Supplier<T> value) {
    lastResponseNanos = clock.getNanos();
    Code code = Code.get(resultCode);
    if (code == Code.OK || code == acceptedCode) {
      response.complete(value.get());
    } else {
      KeeperException cause = KeeperException.create(code);
      if (isSessionFailure(code)) {
        fail(cause);
      }
      response.completeExceptionally(cause);
    }
    pendingResponses.remove(response);
  }

  private static boolean isSessionFailure(Code code) {
    return code == Code.CONNECTIONLOSS || code == Code.SESSIONEXPIRED || code == Code.SESSIONMOVED;
  }

  private void handleStateChange(WatchedEvent event) {
    if (event.getState() == Watcher.Event.KeeperState.SyncConnected) {
      connected.complete(true);
    } else {
      if (event.getState() == Watcher.Event.KeeperState.Expired) {
        sessionExpired = true;
      }
      fail(new IOException("connection state is " + event.getState()));
    }
  }
}
