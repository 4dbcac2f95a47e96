package dev.lockstep.cluster.rpc;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.Empty;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LazyTimeouts;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/**
 * Calls other nodes by {@code host:port}. Connections open on first use and close when idle, so a
 * node is connected only to the peers that it works with. Thread-safe.
 */
public final class RpcClient implements AutoCloseable {
  /** The silence after which a peer is skipped by callers that have an alternative. */
  public static final Duration SUSPICION_TIMEOUT = Duration.ofMillis(300);

  static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final LoadingCache<String, Peer> peers;

  public RpcClient(RpcSecurity security, MonotonicClock clock) {
    Connector connector = new Connector(security);
    peers =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(IDLE_TIMEOUT)
            .<String, Peer>removalListener((_, peer, _) -> requireNonNull(peer).close())
            .build(address -> new Peer(address, connector, clock, this::countPeers));
  }

  private long countPeers() {
    return peers.estimatedSize();
  }

  /**
   * Calls {@code method} and waits for the response.
   *
   * @param timeout the deadline of the call
   * @param silenceTimeout ends the call early if the peer does not even answer pings for this long
   * @throws PeerUnavailableException if there is no response
   */
  public <Q, R> R call(
      String address,
      RpcMethod<Q, R> method,
      Q request,
      Duration timeout,
      Duration silenceTimeout) {
    Peer peer = peers.get(address);
    if (!peer.isResponsive(silenceTimeout)) {
      peer.sendPing();
    }
    CompletableFuture<byte[]> response =
        peer.startCall(method, method.getRequestCodec().encoder().apply(request), timeout);
    while (!awaitCompletion(response)) {
      peer.sendPing();
      if (peer.isSilentFor(silenceTimeout) && response.cancel(false)) {
        throw peer.createSilenceError(silenceTimeout);
      }
    }
    return method.getResponseCodec().decoder().apply(Futures.await(response));
  }

  /** Starts a call without blocking. The future's callbacks must not block either. */
  public <Q, R> CompletableFuture<R> startCall(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return peers
        .get(address)
        .startCall(method, method.getRequestCodec().encoder().apply(request), timeout)
        .thenApply(method.getResponseCodec().decoder());
  }

  /** Like {@link #call}, without blocking. The future's callbacks must not block either. */
  public <Q, R> CompletableFuture<R> startCall(
      String address,
      RpcMethod<Q, R> method,
      Q request,
      Duration timeout,
      Duration silenceTimeout) {
    Peer peer = peers.get(address);
    if (!peer.isResponsive(silenceTimeout)) {
      peer.sendPing();
    }
    return peer.startMonitoredCall(
            method, method.getRequestCodec().encoder().apply(request), timeout, silenceTimeout)
        .thenApply(method.getResponseCodec().decoder());
  }

  /**
   * Starts a streaming call without a deadline. Each response and its end release {@code events}.
   */
  public <Q, R> ResponseStream<R> openStream(
      String address, RpcMethod<Q, R> method, Q request, Semaphore events) {
    ResponseStream<R> stream =
        new ResponseStream<>(
            peers.get(address), method, method.getRequestCodec().encoder().apply(request), events);
    stream.sendRequest();
    return stream;
  }

  /** Sends one ping, and throws {@link PeerUnavailableException} unless it is answered in time. */
  public void checkReachable(String address, Duration timeout) {
    call(address, RpcMethod.PING, Empty.getDefaultInstance(), timeout, timeout);
  }

  /** Opens the connection, or keeps it open, without blocking. */
  public void keepConnected(String address) {
    Peer peer = peers.get(address);
    if (!peer.isConnected() || !peer.isResponsive(SUSPICION_TIMEOUT)) {
      peer.sendPing();
    }
  }

  /** Throws if the peer is up and has another cluster secret. */
  public void checkSecret(String address) {
    try {
      checkReachable(address, Connector.CONNECT_TIMEOUT);
    } catch (PeerUnavailableException e) {
      if (e.isSecretRefused()) {
        throw e;
      }
    }
  }

  /** Returns false while the peer seems dead or frozen, and then probes it in the background. */
  public boolean isResponsive(String address) {
    return isResponsive(address, SUSPICION_TIMEOUT);
  }

  /** Like {@link #isResponsive(String)}, with another bound on the peer's silence. */
  public boolean isResponsive(String address, Duration silenceTimeout) {
    Peer peer = peers.getIfPresent(address);
    if (peer == null || peer.isResponsive(silenceTimeout)) {
      return true;
    }
    peer.sendPing();
    return false;
  }

  @Override
  public void close() {
    peers.invalidateAll();
  }

  private static boolean awaitCompletion(CompletableFuture<?> future) {
    try {
      LazyTimeouts.awaitFuture(future, POLL_INTERVAL);
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (ExecutionException e) {
      return true;
    } catch (InterruptedException e) {
      future.cancel(false);
      Thread.currentThread().interrupt();
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the call was interrupted", e);
    }
  }
}
