package dev.lockstep.cluster.rpc;

import dev.lockstep.cluster.rpc.Frame.Kind;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.Futures;
import dev.lockstep.common.LockstepException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** The responses of a streaming call, on the server. Use it from one thread at a time. */
public final class ResponseSink<R> {
  /** No response is sent while the caller has this many unconsumed bytes. */
  public static final int WINDOW_BYTES = 2 << 20;

  private final ServerConnection connection;
  private final int callId;
  private final RpcMethod.Codec<R> codec;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private final Semaphore events = new Semaphore(0);
  private final AtomicLong creditBytes = new AtomicLong(WINDOW_BYTES);
  private boolean hasEnded;

  ResponseSink(ServerConnection connection, int callId, RpcMethod.Codec<R> codec) {
    this.connection = connection;
    this.callId = callId;
    this.codec = codec;
  }

  /** Sends {@code response}, after waiting for the caller to consume the earlier ones. */
  public void sendResponse(R response) {
    sendResponse(response, /* isLast= */ false);
  }

  /** If {@code isLast}, the call ends with {@code response}, which saves a message. */
  public void sendResponse(R response, boolean isLast) {
    while (creditBytes.get() <= 0 && !cancellation.isDone()) {
      events.acquireUninterruptibly();
    }
    if (cancellation.isDone()) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the caller cancelled the call");
    }
    byte[] payload = codec.encoder().apply(response);
    creditBytes.addAndGet(-(FrameHandler.HEADER_BYTES + payload.length));
    connection.sendResponse(
        new Frame(isLast ? Kind.LAST_RESPONSE : Kind.RESPONSE, callId, 0, payload));
    hasEnded = isLast;
  }

  /**
   * Runs {@code listener} if the caller has cancelled the call or disconnected, or when it does.
   */
  public void addCancelListener(Runnable listener) {
    var _ = cancellation.thenRunAsync(listener, Futures.VIRTUAL_THREADS);
  }

  void addCredit(int byteCount) {
    creditBytes.addAndGet(byteCount);
    events.release();
  }

  void cancel() {
    cancellation.complete(true);
    events.release();
  }

  void endCall() {
    if (!hasEnded) {
      connection.sendResponse(Frame.encodeError(callId, ResponseStream.createEndError()));
    }
  }
}
