package dev.lockstep.cluster.rpc;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The responses of a streaming call, on the client. Only {@link #close} is thread-safe. */
public final class ResponseStream<R> implements AutoCloseable {
  private final Peer peer;
  private final RpcMethod.Codec<R> codec;
  private final Semaphore events;
  private final ClientCall call;
  private final Queue<byte[]> responses = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Boolean> lastResponse = new CompletableFuture<>();
  private volatile @Nullable Supplier<LockstepException> failure;
  private int consumedBytes;
  private long requestNanos;

  ResponseStream(Peer peer, RpcMethod<?, R> method, byte[] request, Semaphore events) {
    this.peer = peer;
    this.codec = method.getResponseCodec();
    this.events = events;
    this.call = new ClientCall(method, request, new Listener());
  }

  void sendRequest() {
    requestNanos = peer.sendRequest(call, /* timeout= */ null);
  }

  /**
   * Returns the next response, or null if it has not arrived. The responses must say which one is
   * the last, because reading past it fails.
   */
  public @Nullable R pollResponse() {
    Supplier<LockstepException> end = failure;
    byte[] response = responses.poll();
    if (response != null) {
      consumedBytes += FrameHandler.HEADER_BYTES + response.length;
      if (consumedBytes >= ResponseSink.WINDOW_BYTES / 4) {
        peer.sendCredit(call, consumedBytes);
        consumedBytes = 0;
      }
      return codec.decoder().apply(response);
    }
    if (end != null) {
      throw end.get();
    }
    return null;
  }

  /**
   * Once the last response has arrived, gives {@code listener} the size of those that are not
   * consumed yet. It runs on another thread.
   */
  public void addEndListener(LongConsumer listener) {
    var _ =
        lastResponse.thenRunAsync(
            () -> listener.accept(responses.stream().mapToLong(bytes -> bytes.length).sum()),
            Futures.VIRTUAL_THREADS);
  }

  /** Pings the peer, and throws if it has answered nothing for {@code silenceTimeout}. */
  public void checkResponsive(Duration silenceTimeout) {
    peer.sendPing();
    if (peer.isSilentFor(silenceTimeout)) {
      throw peer.createSilenceError(silenceTimeout);
    }
  }

  /** Returns whether the peer has answered no call or ping since this one began. */
  public boolean isSilentSinceRequest() {
    return peer.isSilentSince(requestNanos);
  }

  /** Returns false if the request certainly did not reach its handler. */
  public boolean isRequestSent() {
    return call.isRequestSent;
  }

  /** Cancels the call. That is unnecessary after the last response. */
  @Override
  public void close() {
    if (failure == null) {
      peer.cancelCall(call);
    }
  }

  static LockstepException createEndError() {
    return new LockstepException(ErrorCode.INTERNAL, "the call has no further response");
  }

  private final class Listener implements ClientCall.Listener {
    @Override
    public void onResponse(byte[] response, boolean isLast) {
      responses.add(response);
      if (isLast) {
        failure = ResponseStream::createEndError;
        lastResponse.complete(true);
      }
      events.release();
    }

    @Override
    public void onFailure(LockstepException error) {
      failure = () -> error;
      events.release();
    }
  }
}
