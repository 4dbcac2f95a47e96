package dev.lockstep.cluster.feed;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.MessageLite;
import dev.lockstep.cluster.membership.Member;
import dev.lockstep.cluster.rpc.RpcClient;
import dev.lockstep.cluster.rpc.RpcMethod;
import dev.lockstep.cluster.rpc.RpcServer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** Sends messages that may be dropped, so that a slow receiver never delays a commit. */
public final class Pusher {
  private static final int MAX_BYTES_IN_FLIGHT = 64 << 20;
  static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final RpcClient rpcClient;
  private final RpcServer localServer;
  private final String localAddress;
  private final Semaphore availableBytes = new Semaphore(MAX_BYTES_IN_FLIGHT);
  private final LongAdder pushedBytes = new LongAdder();
  private final LongAdder droppedCount = new LongAdder();

  /** Messages to {@code localAddress} go straight to the handlers of {@code localServer}. */
  public Pusher(RpcClient rpcClient, RpcServer localServer, String localAddress) {
    this.localServer = localServer;
    this.localAddress = localAddress;
    this.rpcClient = rpcClient;
  }

  boolean isLocal(Member member) {
    return member.rpcAddress().equals(localAddress);
  }

  public long getPushedBytes() {
    return pushedBytes.sum();
  }

  public long getDroppedCount() {
    return droppedCount.sum();
  }

  /** Returns a future that never fails, and is empty unless the message was handled. */
  @CanIgnoreReturnValue
  <Q extends MessageLite, R> CompletableFuture<Optional<R>> pushMessage(
      Member target, RpcMethod<Q, R> method, Q message) {
    int sizeBytes = message.getSerializedSize();
    if (!rpcClient.isResponsive(target.rpcAddress()) || !availableBytes.tryAcquire(sizeBytes)) {
      droppedCount.increment();
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<R> call =
        isLocal(target)
            ? localServer.startLocalCall(method, message)
            : rpcClient.startCall(target.rpcAddress(), method, message, TIMEOUT);
    return call.handle(
        (response, failure) -> {
          availableBytes.release(sizeBytes);
          if (failure == null) {
            pushedBytes.add(sizeBytes);
          } else {
            droppedCount.increment();
          }
          return Optional.ofNullable(response);
        });
  }
}
