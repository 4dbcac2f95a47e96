package dev.lockstep.cluster.rpc;

import dev.lockstep.common.LockstepException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A call in flight. Only the peer's event loop changes it, and calls its listener. */
final class ClientCall {
  /** Receives the responses, and then a failure unless one of them was the last. */
  interface Listener {
    void onResponse(byte[] response, boolean isLast);

    void onFailure(LockstepException error);
  }

  final int methodId;
  final Listener listener;

  /** Empty once the connection has it. */
  byte[] request;

  int id;
  @Nullable ClientConnection connection;
  @Nullable Future<?> deadline;
  volatile boolean isRequestSent;

  ClientCall(RpcMethod<?, ?> method, byte[] request, Listener listener) {
    this.methodId = method.getId();
    this.request = request;
    this.listener = listener;
  }
}
