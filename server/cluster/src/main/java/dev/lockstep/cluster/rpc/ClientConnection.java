package dev.lockstep.cluster.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import dev.lockstep.cluster.rpc.Frame.Kind;
import dev.lockstep.cluster.rpc.PeerUnavailableException.Cause;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.util.List;

/** One connection to a peer, and its calls. Only the peer's event loop may use it. */
final class ClientConnection extends FrameHandler {
  private final Peer peer;
  private final String address;
  private final byte[] credential;
  private final String catalogId;
  private final IntObjectMap<ClientCall> callsById = new IntObjectHashMap<>();
  private int lastCallId;
  private boolean isAuthenticated;
  private boolean isDraining;
  private volatile boolean isClosed;

  ClientConnection(Peer peer, String address, byte[] credential, String catalogId) {
    this.catalogId = catalogId;
    this.peer = peer;
    this.address = address;
    this.credential = credential;
  }

  /** Thread-safe. */
  boolean isClosed() {
    return isClosed;
  }

  @Override
  boolean isAuthenticated() {
    return isAuthenticated;
  }

  void startCall(ClientCall call) {
    do {
      call.id = ++lastCallId;
    } while (callsById.containsKey(call.id));
    call.connection = this;
    callsById.put(call.id, call);
    if (call.request.length > RpcMethod.MAX_MESSAGE_BYTES) {
      failCall(call, "a request of %d bytes exceeds the limit".formatted(call.request.length));
    } else if (isAuthenticated) {
      sendRequest(call);
    }
  }

  /** Fails {@code call}, and returns whether it was still in flight. */
  boolean cancelCall(ClientCall call, String reason) {
    if (!call.equals(callsById.get(call.id))) {
      return false;
    }
    if (call.isRequestSent && !discardFrames(call.id)) {
      sendFrame(new Frame(Kind.CANCEL, call.id));
    }
    failCall(call, reason);
    return true;
  }

  /** Returns the calls that no deadline ends. */
  List<ClientCall> listStreams() {
    return callsById.values().stream().filter(call -> call.deadline == null).toList();
  }

  /** Closes the connection after its last call. */
  void startDraining() {
    isDraining = true;
    closeIfDrained();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    super.channelActive(context);
    sendFrame(new Frame(Kind.HELLO, 0, 0, credential));
    closeIfDrained();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failConnection("the connection was closed", Cause.NO_RESPONSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failConnection(cause);
  }

  void failConnection(Throwable cause) {
    failConnection(Throwables.getRootCause(cause).toString(), Cause.NO_RESPONSE);
  }

  private void failConnection(String reason, Cause cause) {
    isClosed = true;
    if (!callsById.isEmpty() && !isDraining) {
      peer.recordCompletion(/* isFailure= */ true);
    }
    for (ClientCall call : List.copyOf(callsById.values())) {
      removeCall(call);
      call.listener.onFailure(new PeerUnavailableException(address, reason, cause));
    }
    closeChannel();
  }

  @Override
  void handleFrame(Frame frame) {
    switch (frame.kind()) {
      case AUTHENTICATED -> completeHandshake(new String(frame.payload(), UTF_8));
      case UNAUTHENTICATED -> failConnection("cluster-secret differs", Cause.SECRET_REFUSED);
      default -> {
        peer.recordCompletion(/* isFailure= */ frame.kind() == Kind.REJECTION);
        ClientCall call = callsById.get(frame.callId());
        if (call != null) {
          handleResponse(call, frame);
        }
      }
    }
  }

  /** Addresses are reused, and a backup's nodes often have the original's secret. */
  private void completeHandshake(String peerCatalogId) {
    if (!catalogId.isEmpty() && !peerCatalogId.isEmpty() && !peerCatalogId.equals(catalogId)) {
      failConnection(
          "it belongs to another warehouse, or to another catalog of this one", Cause.NO_RESPONSE);
      return;
    }
    isAuthenticated = true;
    List.copyOf(callsById.values()).forEach(this::sendRequest);
  }

  private void handleResponse(ClientCall call, Frame frame) {
    switch (frame.kind()) {
      case RESPONSE -> call.listener.onResponse(frame.payload(), /* isLast= */ false);
      case LAST_RESPONSE -> {
        removeCall(call);
        call.listener.onResponse(frame.payload(), /* isLast= */ true);
      }
      case ERROR -> {
        call.listener.onFailure(frame.decodeError());
        removeCall(call);
      }
      case REJECTION -> {
        call.isRequestSent = false;
        failCall(call, "it is starting or stopping", Cause.REJECTED);
      }
      default -> failCall(call, "the call failed there; see its log");
    }
  }

  private void sendRequest(ClientCall call) {
    call.isRequestSent = true;
    sendFrame(new Frame(Kind.REQUEST, call.id, call.methodId, call.request));
    call.request = Frame.EMPTY;
  }

  private void failCall(ClientCall call, String reason) {
    failCall(call, reason, Cause.NO_RESPONSE);
  }

  private void failCall(ClientCall call, String reason, Cause cause) {
    removeCall(call);
    call.listener.onFailure(new PeerUnavailableException(address, reason, cause));
  }

  private void removeCall(ClientCall call) {
    callsById.remove(call.id);
    if (call.deadline != null) {
      call.deadline.cancel(false);
    }
    closeIfDrained();
  }

  private void closeIfDrained() {
    if (isDraining && callsById.isEmpty()) {
      closeChannel();
    }
  }
}
