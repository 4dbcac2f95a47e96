package dev.lockstep.cluster.rpc;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Empty;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The channel to one node, and its failure detector.
 *
 * <p>A deadline cannot tell a slow query from a frozen process, and gRPC's keepalive interval is at
 * least 10 s. So the detector measures silence: the time since the first request that was followed
 * by no response of any kind. Callers that wait send pings, which a live peer answers at once. An
 * idle peer gets no traffic.
 */
final class Peer {
  private static final Duration PING_INTERVAL = Duration.ofMillis(100);

  /** Every node may wait for one slow peer, which then gets at most 250 pings a second. */
  private static final Duration PING_INTERVAL_PER_PEER = Duration.ofMillis(4);

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  /**
   * TCP doubles its retransmission timeout during a partition, so an old connection stays silent
   * for up to as long again after the network heals, and then delivers abandoned requests.
   */
  private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** A peer that accepts connections and stays silent is overloaded, and each one adds to that. */
  private static final int MAX_RECONNECT_DOUBLINGS = 3;

  private final String address;
  private final ManagedChannel channel;
  private final byte[] credential;
  private final MonotonicClock clock;
  private final LongSupplier peerCount;

  private boolean isAwaitingResponse;
  private long silenceStartNanos;
  private boolean hasFailed;
  private boolean isPinging;
  private long nextPingNanos;
  private long lastReconnectNanos;
  private int reconnectCount;

  Peer(
      String address,
      ManagedChannel channel,
      byte[] credential,
      MonotonicClock clock,
      LongSupplier peerCount) {
    this.peerCount = peerCount;
    this.address = address;
    this.channel = channel;
    this.credential = credential;
    this.clock = clock;
    this.nextPingNanos = clock.getNanos();
    this.lastReconnectNanos = clock.getNanos();
  }

  /** Starts a call. Cancelling the future cancels the call. */
  CompletableFuture<byte[]> startCall(RpcMethod<?, ?> method, byte[] request, Duration timeout) {
    ClientCall<byte[], byte[]> call =
        createCall(
            method, CallOptions.DEFAULT.withDeadlineAfter(timeout.toNanos(), TimeUnit.NANOSECONDS));
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    sendRequest(call, new ResponseListener(response), request, /* responseCount= */ 2);
    var _ =
        response.whenComplete(
            (_, _) -> {
              if (response.isCancelled()) {
                call.cancel("the caller stopped waiting", null);
              }
            });
    return response;
  }

  ClientCall<byte[], byte[]> createCall(RpcMethod<?, ?> method, CallOptions options) {
    return channel.newCall(method.getDescriptor(), options);
  }

  void sendRequest(
      ClientCall<byte[], byte[]> call,
      ClientCall.Listener<byte[]> listener,
      byte[] request,
      int responseCount) {
    Metadata headers = new Metadata();
    headers.put(RpcHeaders.CREDENTIAL, credential);
    recordRequest();
    call.start(listener, headers);
    call.request(responseCount);
    call.sendMessage(request);
    call.halfClose();
  }

  /** Updates the failure detector for a failed call, and returns the error for its caller. */
  LockstepException recordFailure(Status status, Metadata trailers) {
    Optional<LockstepException> handlerError = RpcHeaders.decodeError(status, trailers);
    if (handlerError.isPresent()) {
      recordCompletion(false);
      return handlerError.get();
    }
    boolean isSecretRefused = status.getCode() == Status.Code.UNAUTHENTICATED;
    if (status.getCode() == Status.Code.UNAVAILABLE || isSecretRefused) {
      recordCompletion(true);
    } else if (status.getCode() == Status.Code.CANCELLED) {
      // No response follows, so an idle peer would seem silent.
      CompletableFuture.delayedExecutor(getPingDelayNanos(), TimeUnit.NANOSECONDS)
          .execute(this::sendPing);
    }
    return new PeerUnavailableException(
        address,
        status.getCode() + " " + requireNonNullElse(status.getDescription(), ""),
        isSecretRefused);
  }

  PeerUnavailableException createSilenceError(Duration silenceTimeout) {
    return new PeerUnavailableException(
        address,
        "no response for %d ms".formatted(silenceTimeout.toMillis()),
        /* isSecretRefused= */ false);
  }

  /** Returns whether the last call reached the peer, and it is not silent for {@code duration}. */
  synchronized boolean isResponsive(Duration duration) {
    return !hasFailed && !isSilentFor(duration);
  }

  synchronized boolean isSilentFor(Duration duration) {
    return isAwaitingResponse && clock.hasElapsed(silenceStartNanos, duration);
  }

  /** Sends a ping, unless one is in flight or was just sent. */
  void sendPing() {
    synchronized (this) {
      if (isPinging || clock.getNanos() - nextPingNanos < 0) {
        return;
      }
      isPinging = true;
      nextPingNanos =
          clock.getNanos()
              + Math.max(
                  PING_INTERVAL.toNanos(),
                  PING_INTERVAL_PER_PEER.toNanos() * peerCount.getAsLong());
    }
    if (startReconnect()) {
      // Calls in flight keep the old connection, which closes after the last of them.
      channel.enterIdle();
    }
    // gRPC's reconnect backoff grows to two minutes, which would hide a restarted node.
    channel.resetConnectBackoff();
    var _ =
        startCall(RpcMethod.PING, Empty.getDefaultInstance().toByteArray(), PING_TIMEOUT)
            .whenComplete((_, _) -> finishPing());
  }

  void close() {
    channel.shutdown();
  }

  private synchronized boolean startReconnect() {
    Duration interval =
        RECONNECT_TIMEOUT.multipliedBy(1L << Math.min(reconnectCount, MAX_RECONNECT_DOUBLINGS));
    boolean isDue =
        isSilentFor(RECONNECT_TIMEOUT) && clock.hasElapsed(lastReconnectNanos, interval);
    if (isDue) {
      reconnectCount++;
      lastReconnectNanos = clock.getNanos();
    }
    return isDue;
  }

  /** Returns a delay of at least {@link #PING_INTERVAL} after which a ping is allowed. */
  private synchronized long getPingDelayNanos() {
    return Math.max(PING_INTERVAL.toNanos(), nextPingNanos - clock.getNanos());
  }

  synchronized boolean isPinging() {
    return isPinging;
  }

  private synchronized void finishPing() {
    isPinging = false;
  }

  private synchronized void recordRequest() {
    if (!isAwaitingResponse) {
      isAwaitingResponse = true;
      // A peer is not silent while it cannot be pinged.
      long graceNanos = isPinging ? 0 : getPingDelayNanos() - PING_INTERVAL.toNanos();
      silenceStartNanos = clock.getNanos() + graceNanos;
    }
  }

  synchronized void recordCompletion(boolean isFailure) {
    isAwaitingResponse = false;
    hasFailed = isFailure;
    reconnectCount = 0;
  }

  private final class ResponseListener extends ClientCall.Listener<byte[]> {
    private final CompletableFuture<byte[]> response;
    private byte @Nullable [] message;

    ResponseListener(CompletableFuture<byte[]> response) {
      this.response = response;
    }

    @Override
    public void onMessage(byte[] message) {
      this.message = message;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (status.isOk() && message != null) {
        recordCompletion(false);
        response.complete(message);
      } else {
        response.completeExceptionally(recordFailure(status, trailers));
      }
    }
  }
}
