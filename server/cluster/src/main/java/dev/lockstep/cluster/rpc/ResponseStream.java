package dev.lockstep.cluster.rpc;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The responses of a streaming call, on the client. Only {@link #close} is thread-safe. */
public final class ResponseStream<R> implements AutoCloseable {
  /** The responses that may wait in memory, beyond the flow-control window. */
  private static final int PREFETCH_COUNT = 2;

  private final Peer peer;
  private final RpcMethod.Codec<R> codec;
  private final Semaphore events;
  private final ClientCall<byte[], byte[]> call;
  private final Queue<byte[]> responses = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Supplier<LockstepException> failure;
  private volatile boolean isRequestSent;
  private boolean isRequestDue;

  ResponseStream(Peer peer, RpcMethod<?, R> method, Semaphore events) {
    this.peer = peer;
    this.codec = method.getResponseCodec();
    this.events = events;
    this.call =
        peer.createCall(method, CallOptions.DEFAULT.withStreamTracerFactory(new SendTracer()));
  }

  void sendRequest(byte[] request) {
    peer.sendRequest(call, new Listener(), request, PREFETCH_COUNT);
  }

  /**
   * Returns the next response, or null if it has not arrived. The responses must say which one is
   * the last, because reading past it fails.
   */
  public @Nullable R pollResponse() {
    if (isRequestDue) {
      isRequestDue = false;
      call.request(1);
    }
    Supplier<LockstepException> end = failure;
    byte[] response = responses.poll();
    if (response != null) {
      isRequestDue = true;
      return codec.decoder().apply(response);
    }
    if (end != null) {
      throw end.get();
    }
    return null;
  }

  /** Pings the peer, and throws if it has answered nothing for {@code silenceTimeout}. */
  public void checkResponsive(Duration silenceTimeout) {
    peer.sendPing();
    if (peer.isSilentFor(silenceTimeout)) {
      throw peer.createSilenceError(silenceTimeout);
    }
  }

  /** Returns false if the request certainly did not reach its handler. */
  public boolean isRequestSent() {
    return isRequestSent;
  }

  /** Cancels the call. That is unnecessary after the last response. */
  @Override
  public synchronized void close() {
    call.cancel("the caller stopped reading", null);
  }

  private final class Listener extends ClientCall.Listener<byte[]> {
    @Override
    public void onMessage(byte[] response) {
      peer.recordCompletion(/* isFailure= */ false);
      responses.add(response);
      events.release();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (status.isOk()) {
        failure =
            () -> new LockstepException(ErrorCode.INTERNAL, "the call has no further response");
      } else {
        LockstepException error = peer.recordFailure(status, trailers);
        // A starting node has not registered the method yet.
        if (status.getCode() == Status.Code.UNIMPLEMENTED) {
          isRequestSent = false;
        }
        failure = () -> error;
      }
      events.release();
    }
  }

  private final class SendTracer extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void outboundHeaders() {
          isRequestSent = true;
        }
      };
    }
  }
}
