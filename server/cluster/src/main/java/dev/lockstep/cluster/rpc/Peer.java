package dev.lockstep.cluster.rpc;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.cluster.rpc.PeerUnavailableException.Cause;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one node, and its failure detector.
 *
 * <p>A deadline cannot tell a slow query from a frozen process, whose kernel still answers
 * keep-alive probes. So the detector measures silence: the time since the first request that was
 * followed by no response of any kind. Callers that wait send pings, which a live peer answers at
 * once. An idle peer gets no traffic.
 */
final class Peer {
  private static final Duration PING_INTERVAL = Duration.ofMillis(100);

  /**
   * Every node may wait for one slow peer, which then gets at most 250 pings a second, and one for
   * each request.
   */
  private static final Duration PING_INTERVAL_PER_PEER = Duration.ofMillis(4);

  /** Most commits are answered sooner, and a live peer answers the ping before it is suspected. */
  private static final Duration FIRST_PING_DELAY = RpcClient.SUSPICION_TIMEOUT.dividedBy(2);

  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);

  /**
   * TCP doubles its retransmission timeout during a partition, so an old connection stays silent
   * for up to as long again after the network heals, and then delivers abandoned requests.
   */
  private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** With {@link #RECONNECT_TIMEOUT}, a stream outlasts a pause of 10 s. */
  private static final Duration DRAINING_PING_TIMEOUT = Duration.ofSeconds(7);

  /** A peer that accepts connections and stays silent is overloaded, and each one adds to that. */
  private static final int MAX_RECONNECT_DOUBLINGS = 3;

  private final String address;
  private final Connector connector;
  private final EventLoop eventLoop = FrameHandler.EVENT_LOOPS.next();
  private final MonotonicClock clock;
  private final LongSupplier peerCount;

  /** Changed only on the event loop. */
  private volatile @Nullable ClientConnection connection;

  private boolean isClosed;
  // No lock guards these: the event loop would queue for it behind unscheduled virtual threads.
  private final AtomicBoolean isPinging = new AtomicBoolean();
  private volatile boolean isAwaitingResponse;
  private volatile long silenceStartNanos;

  /** A request began the current silence, and no ping has followed it. */
  private volatile boolean needsFirstPing;

  private volatile boolean hasFailed;
  private volatile long nextPingNanos;
  private volatile long lastReconnectNanos;
  private final AtomicInteger reconnectCount = new AtomicInteger();

  Peer(String address, Connector connector, MonotonicClock clock, LongSupplier peerCount) {
    this.peerCount = peerCount;
    this.address = address;
    this.connector = connector;
    this.clock = clock;
    this.nextPingNanos = clock.getNanos();
    this.lastReconnectNanos = clock.getNanos();
  }

  /** Starts a call. Cancelling the future cancels the call. */
  CompletableFuture<byte[]> startCall(RpcMethod<?, ?> method, byte[] request, Duration timeout) {
    ResponseFuture response = new ResponseFuture(method, request);
    sendRequest(response.call, timeout);
    return response;
  }

  /**
   * Starts a call that fails once the peer has not even answered pings for {@code silenceTimeout}.
   */
  CompletableFuture<byte[]> startMonitoredCall(
      RpcMethod<?, ?> method, byte[] request, Duration timeout, Duration silenceTimeout) {
    ResponseFuture response = new ResponseFuture(method, request);
    sendRequest(response.call, timeout);
    Future<?> monitor =
        eventLoop.scheduleWithFixedDelay(
            () -> {
              sendPing();
              if (isSilentFor(silenceTimeout)
                  && response.completeExceptionally(createSilenceError(silenceTimeout))) {
                cancelCall(response.call);
              }
            },
            FIRST_PING_DELAY.toNanos(),
            RpcClient.POLL_INTERVAL.toNanos(),
            TimeUnit.NANOSECONDS);
    var _ = response.whenComplete((_, _) -> monitor.cancel(false));
    return response;
  }

  /** Returns the time of the request. */
  @CanIgnoreReturnValue
  long sendRequest(ClientCall call, @Nullable Duration timeout) {
    recordRequest(call);
    long requestNanos = clock.getNanos();
    eventLoop.execute(
        () -> {
          if (isClosed) {
            call.listener.onFailure(
                new PeerUnavailableException(address, "the client is closed", Cause.NO_RESPONSE));
            return;
          }
          if (timeout != null) {
            call.deadline =
                eventLoop.schedule(
                    () -> failCall(call, "no response within the timeout of " + timeout),
                    timeout.toNanos(),
                    TimeUnit.NANOSECONDS);
          }
          if (!isConnected()) {
            connection = connector.openConnection(this, address, eventLoop);
          }
          requireNonNull(connection).startCall(call);
        });
    return requestNanos;
  }

  void sendCredit(ClientCall call, int byteCount) {
    eventLoop.execute(
        () ->
            requireNonNull(call.connection)
                .sendFrame(new Frame(Frame.Kind.CREDIT, call.id, byteCount, Frame.EMPTY)));
  }

  void cancelCall(ClientCall call) {
    eventLoop.execute(
        () -> {
          if (failCall(call, "the call was cancelled")) {
            // No response may follow, so an idle peer would seem silent.
            var _ =
                eventLoop.schedule(this::sendPing, PING_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
          }
        });
  }

  private static boolean failCall(ClientCall call, String reason) {
    return call.connection != null && call.connection.cancelCall(call, reason);
  }

  /** Returns whether a connection is open, or being opened. */
  boolean isConnected() {
    ClientConnection current = connection;
    return current != null && !current.isClosed();
  }

  PeerUnavailableException createSilenceError(Duration silenceTimeout) {
    return new PeerUnavailableException(
        address, "no response for %d ms".formatted(silenceTimeout.toMillis()), Cause.NO_RESPONSE);
  }

  /** Returns whether the last call reached the peer, and it is not silent for {@code duration}. */
  boolean isResponsive(Duration duration) {
    return !hasFailed && !isSilentFor(duration);
  }

  boolean isSilentFor(Duration duration) {
    return isAwaitingResponse && clock.hasElapsed(silenceStartNanos, duration);
  }

  /** Returns whether the peer has answered nothing since the request at {@code nanos}. */
  boolean isSilentSince(long nanos) {
    return isAwaitingResponse && silenceStartNanos - nanos <= 0;
  }

  /** Sends a ping, unless one is in flight, or was just sent and no new silence has begun. */
  void sendPing() {
    if ((!needsFirstPing && clock.getNanos() - nextPingNanos < 0)
        || !isPinging.compareAndSet(false, true)) {
      return;
    }
    needsFirstPing = false;
    nextPingNanos =
        clock.getNanos()
            + Math.max(
                PING_INTERVAL.toNanos(), PING_INTERVAL_PER_PEER.toNanos() * peerCount.getAsLong());
    if (startReconnect()) {
      // Calls in flight keep the old connection, which closes after the last of them.
      eventLoop.execute(this::drainConnection);
    }
    var _ =
        startCall(RpcMethod.PING, Frame.EMPTY, PING_TIMEOUT).whenComplete((_, _) -> finishPing());
  }

  void close() {
    eventLoop.execute(
        () -> {
          isClosed = true;
          drainConnection();
        });
  }

  private void drainConnection() {
    ClientConnection current = connection;
    connection = null;
    if (current != null) {
      current.startDraining();
      probeStreams(current);
    }
  }

  /**
   * Pings a {@code draining} connection while it has streams, and fails them if it stays silent.
   * The responses on a newer connection say nothing about this one.
   */
  private void probeStreams(ClientConnection draining) {
    if (draining.listStreams().isEmpty()) {
      return;
    }
    ResponseFuture ping = new ResponseFuture(RpcMethod.PING, Frame.EMPTY);
    ping.call.deadline =
        eventLoop.schedule(
            () -> {
              String reason = "its connection was silent for " + DRAINING_PING_TIMEOUT;
              draining.listStreams().forEach(stream -> failCall(stream, reason));
              failCall(ping.call, reason);
            },
            DRAINING_PING_TIMEOUT.toNanos(),
            TimeUnit.NANOSECONDS);
    var _ =
        ping.whenComplete(
            (_, _) -> {
              var _ =
                  eventLoop.schedule(
                      () -> probeStreams(draining), PING_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
            });
    draining.startCall(ping.call);
  }

  private boolean startReconnect() {
    Duration interval =
        RECONNECT_TIMEOUT.multipliedBy(
            1L << Math.min(reconnectCount.get(), MAX_RECONNECT_DOUBLINGS));
    boolean isDue =
        isSilentFor(RECONNECT_TIMEOUT) && clock.hasElapsed(lastReconnectNanos, interval);
    if (isDue) {
      reconnectCount.incrementAndGet();
      lastReconnectNanos = clock.getNanos();
    }
    return isDue;
  }

  boolean isPinging() {
    return isPinging.get();
  }

  private void finishPing() {
    isPinging.set(false);
  }

  private void recordRequest(ClientCall call) {
    if (!isAwaitingResponse) {
      silenceStartNanos = clock.getNanos();
      needsFirstPing = call.methodId != RpcMethod.PING.getId();
      isAwaitingResponse = true;
    }
  }

  void recordCompletion(boolean isFailure) {
    needsFirstPing = false;
    isAwaitingResponse = false;
    hasFailed = isFailure;
    reconnectCount.set(0);
  }

  private final class ResponseFuture extends CompletableFuture<byte[]>
      implements ClientCall.Listener {
    private final ClientCall call;

    ResponseFuture(RpcMethod<?, ?> method, byte[] request) {
      call = new ClientCall(method, request, this);
    }

    @Override
    public void onResponse(byte[] response, boolean isLast) {
      complete(response);
    }

    @Override
    public void onFailure(LockstepException error) {
      completeExceptionally(error);
    }

    @Override
    public boolean cancel(boolean mayInterruptIfRunning) {
      boolean isCancelled = super.cancel(mayInterruptIfRunning);
      cancelCall(call);
      return isCancelled;
    }
  }
}
