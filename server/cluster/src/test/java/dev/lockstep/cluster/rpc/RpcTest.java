package dev.lockstep.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RpcTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("cluster-secret", null);
  private static final RpcMethod<byte[], byte[]> ECHO =
      new RpcMethod<>("Echo", Codec.BYTES, Codec.BYTES);
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final byte[] PAYLOAD = {1, 2, 3};

  @AutoClose
  private final RpcServer server =
      RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);

  @AutoClose private final RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
  private final String address = "127.0.0.1:" + server.getPort();

  @Test
  void returnsTheResponse() {
    server.registerMethod(ECHO, request -> request);

    assertThat(client.call(address, ECHO, PAYLOAD, TIMEOUT, TIMEOUT)).isEqualTo(PAYLOAD);
  }

  @Test
  void preservesTheErrorCodeAndMessage() {
    server.registerMethod(
        ECHO,
        _ -> {
          throw new LockstepException(ErrorCode.CONFLICT, "table é.t changed");
        });

    assertThatThrownBy(() -> client.call(address, ECHO, PAYLOAD, TIMEOUT, TIMEOUT))
        .isExactlyInstanceOf(LockstepException.class)
        .hasMessage("table é.t changed")
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    assertThat(client.isResponsive(address)).isTrue();
  }

  @Test
  void asyncMethodReturnsItsResponseOrError() {
    CompletableFuture<byte[]> pending = new CompletableFuture<>();
    server.registerAsyncMethod(
        ECHO,
        request ->
            request.length > 0
                ? pending
                : CompletableFuture.failedFuture(
                    new LockstepException(ErrorCode.CONFLICT, "empty")));
    CompletableFuture<byte[]> response = client.startCall(address, ECHO, PAYLOAD, TIMEOUT, TIMEOUT);

    assertThatThrownBy(() -> client.call(address, ECHO, new byte[0], TIMEOUT, TIMEOUT))
        .hasMessage("empty")
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT);
    assertThat(response).isNotDone();
    pending.complete(PAYLOAD);
    assertThat(response.join()).isEqualTo(PAYLOAD);
  }

  @Test
  void startedCallFailsOnceThePeerIsSilent() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String frozenAddress = "127.0.0.1:" + frozen.getLocalPort();

      assertThatThrownBy(
              client.startCall(frozenAddress, ECHO, PAYLOAD, TIMEOUT, RpcClient.SUSPICION_TIMEOUT)
                  ::join)
          .cause()
          .isInstanceOf(PeerUnavailableException.class)
          .hasMessageContaining("no response for");
    }
  }

  @Test
  void refusesAnotherClusterSecret() {
    AtomicInteger callCount = new AtomicInteger();
    server.registerMethod(ECHO, _ -> new byte[callCount.incrementAndGet()]);

    try (RpcClient other = new RpcClient(new RpcSecurity("other", null), MonotonicClock.SYSTEM)) {
      assertThatThrownBy(() -> other.call(address, ECHO, PAYLOAD, TIMEOUT, TIMEOUT))
          .isInstanceOf(PeerUnavailableException.class)
          .hasMessageContaining("cluster-secret differs");
    }
    assertThat(callCount).hasValue(0);
  }

  @Test
  void abandonsAPeerThatAcceptsConnectionsButNeverAnswers() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String frozenAddress = "127.0.0.1:" + frozen.getLocalPort();

      assertThatThrownBy(
              () -> client.call(frozenAddress, ECHO, PAYLOAD, TIMEOUT, RpcClient.SUSPICION_TIMEOUT))
          .isInstanceOf(PeerUnavailableException.class)
          .hasMessageContaining("no response for");
      assertThat(client.isResponsive(frozenAddress)).isFalse();
    }
  }

  @Test
  void opensNewConnectionToASilentPeer() throws IOException {
    try (ServerSocket frozen = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
      String frozenAddress = "127.0.0.1:" + frozen.getLocalPort();
      frozen.setSoTimeout(Math.toIntExact(TIMEOUT.toMillis()));
      Thread caller =
          Thread.startVirtualThread(
              () ->
                  assertThatThrownBy(
                          () -> client.call(frozenAddress, ECHO, PAYLOAD, TIMEOUT, TIMEOUT))
                      .isInstanceOf(LockstepException.class));

      try (Socket first = frozen.accept();
          Socket second = frozen.accept()) {
        assertThat(second.getPort()).isNotEqualTo(first.getPort());
      } finally {
        caller.interrupt();
      }
    }
  }

  @Test
  void keepsWaitingForASlowCallWhileThePeerAnswersPings() {
    Duration silenceTimeout = Duration.ofSeconds(2);
    server.registerMethod(ECHO, request -> request);
    client.call(address, ECHO, PAYLOAD, TIMEOUT, TIMEOUT);
    server.registerMethod(
        ECHO,
        request -> {
          Uninterruptibles.sleepUninterruptibly(silenceTimeout.plusSeconds(1));
          return request;
        });

    assertThat(client.call(address, ECHO, PAYLOAD, TIMEOUT, silenceTimeout)).isEqualTo(PAYLOAD);
    assertThat(client.startCall(address, ECHO, PAYLOAD, TIMEOUT, silenceTimeout).join())
        .isEqualTo(PAYLOAD);
  }

  @Test
  void probesEachRequestOnceWithinThePingIntervalOfALargeCluster() {
    AtomicLong nowNanos = new AtomicLong();
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    server.registerMethod(ECHO, _ -> response.join());
    Peer peer = new Peer(address, new Connector(SECURITY), nowNanos::get, () -> 1000);
    try {
      peer.sendPing();
      while (peer.isPinging()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
      }
      peer.recordCompletion(/* isFailure= */ false);
      var _ = peer.startCall(ECHO, PAYLOAD, TIMEOUT);

      nowNanos.set(RpcClient.SUSPICION_TIMEOUT.toNanos());
      assertThat(peer.isResponsive(RpcClient.SUSPICION_TIMEOUT)).isFalse();
      peer.sendPing();
      while (peer.isPinging()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
      }
      assertThat(peer.isResponsive(RpcClient.SUSPICION_TIMEOUT)).isTrue();

      nowNanos.set(Duration.ofSeconds(3).toNanos());
      peer.sendPing();
      assertThat(peer.isPinging()).isFalse();
      assertThat(peer.isResponsive(RpcClient.SUSPICION_TIMEOUT)).isTrue();
    } finally {
      response.complete(PAYLOAD);
      peer.close();
    }
  }

  @Test
  void reportsAStoppedPeerAsUnresponsive() {
    server.close();

    assertThatThrownBy(() -> client.call(address, ECHO, PAYLOAD, TIMEOUT, TIMEOUT))
        .isInstanceOf(PeerUnavailableException.class);
    assertThat(client.isResponsive(address)).isFalse();
  }
}
