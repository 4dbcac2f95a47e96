package dev.lockstep.cluster.rpc;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** The responses of a streaming call, on the server. Use it from one thread at a time. */
public final class ResponseSink<R> {
  private final ServerCall<byte[], byte[]> call;
  private final RpcMethod.Codec<R> codec;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private final Semaphore events = new Semaphore(0);
  private boolean hasSentHeaders;

  ResponseSink(ServerCall<byte[], byte[]> call, RpcMethod.Codec<R> codec) {
    this.call = call;
    this.codec = codec;
  }

  /** Sends {@code response}, after waiting for the caller to consume the earlier ones. */
  public void sendResponse(R response) {
    while (hasSentHeaders && !call.isReady() && !cancellation.isDone()) {
      events.acquireUninterruptibly();
    }
    if (cancellation.isDone()) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the caller cancelled the call");
    }
    if (!hasSentHeaders) {
      hasSentHeaders = true;
      call.sendHeaders(new Metadata());
    }
    call.sendMessage(codec.encoder().apply(response));
  }

  /**
   * Runs {@code listener} if the caller has cancelled the call or disconnected, or when it does.
   */
  public void addCancelListener(Runnable listener) {
    var _ = cancellation.thenRunAsync(listener, Futures.VIRTUAL_THREADS);
  }

  ServerCall.Listener<byte[]> createListener(Consumer<byte[]> requestConsumer) {
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(byte[] request) {
        requestConsumer.accept(request);
      }

      @Override
      public void onReady() {
        events.release();
      }

      @Override
      public void onCancel() {
        cancellation.complete(true);
        events.release();
      }
    };
  }
}
