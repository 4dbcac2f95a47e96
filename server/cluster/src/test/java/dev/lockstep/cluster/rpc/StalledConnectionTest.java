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
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Streams through a proxy that can stop relaying the requests of its first connection. */
class StalledConnectionTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("cluster-secret", null);
  private static final RpcMethod<byte[], byte[]> ECHO =
      new RpcMethod<>("Echo", Codec.BYTES, Codec.BYTES);
  private static final RpcMethod<byte[], byte[]> STREAM =
      new RpcMethod<>("Stream", Codec.BYTES, Codec.BYTES);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose
  private final RpcServer server =
      RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);

  @AutoClose private final RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
  @AutoClose private final ServerSocket proxy;
  private final String address;
  private final Semaphore events = new Semaphore(0);
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private final CountDownLatch resumption = new CountDownLatch(1);
  private volatile boolean isStalled;

  StalledConnectionTest() throws IOException {
    proxy = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    address = "127.0.0.1:" + proxy.getLocalPort();
    Thread.startVirtualThread(this::acceptConnections);
    server.registerStream(
        STREAM,
        (_, sink) -> {
          sink.addCancelListener(() -> cancellation.complete(true));
          sink.sendResponse(new byte[ResponseSink.WINDOW_BYTES / 2]);
          cancellation.join();
        });
  }

  @AfterEach
  void releaseHandlers() {
    cancellation.complete(false);
    resumption.countDown();
  }

  @Test
  void sendsACancelWhileACreditIsQueued() {
    ResponseStream<byte[]> stream = openStream();
    isStalled = true;
    var _ = client.startCall(address, ECHO, new byte[48 << 20], TIMEOUT);
    assertThat(stream.pollResponse()).isNotNull();
    stream.close();
    events.acquireUninterruptibly();
    resumption.countDown();

    assertThat(cancellation).succeedsWithin(TIMEOUT);
  }

  @Test
  void failsAStreamWhoseConnectionIsSilentWhileNewOnesWork() {
    try (ResponseStream<byte[]> stream = openStream()) {
      isStalled = true;
      long startNanos = MonotonicClock.SYSTEM.getNanos();

      assertThatThrownBy(
              () -> {
                while (!MonotonicClock.SYSTEM.hasElapsed(startNanos, TIMEOUT)) {
                  var _ = stream.pollResponse();
                  stream.checkResponsive(TIMEOUT);
                  Thread.sleep(25);
                }
              })
          .isInstanceOf(PeerUnavailableException.class)
          .hasMessageContaining("connection was silent");
    }
  }

  @Test
  void deliversAnErrorThatQuotesMoreThanAMessageHolds() {
    server.registerMethod(
        ECHO,
        _ -> {
          throw new LockstepException(
              ErrorCode.INVALID_SQL, "x".repeat(RpcMethod.MAX_MESSAGE_BYTES + 1));
        });

    assertThatThrownBy(() -> client.call(address, ECHO, new byte[0], TIMEOUT, TIMEOUT))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_SQL)
        .hasMessageEndingWith("x...");
  }

  /** Returns once the first response has arrived. */
  private ResponseStream<byte[]> openStream() {
    ResponseStream<byte[]> stream = client.openStream(address, STREAM, new byte[0], events);
    events.acquireUninterruptibly();
    return stream;
  }

  private void acceptConnections() {
    try {
      for (int index = 0; ; index++) {
        boolean canStall = index == 0;
        Socket caller = proxy.accept();
        Socket callee = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        Thread.startVirtualThread(() -> relayBytes(caller, callee, canStall));
        Thread.startVirtualThread(() -> relayBytes(callee, caller, false));
      }
    } catch (IOException expected) {
      // The test has closed the proxy.
    }
  }

  private void relayBytes(Socket source, Socket target, boolean canStall) {
    byte[] buffer = new byte[64 << 10];
    try (source;
        target) {
      for (int length; (length = source.getInputStream().read(buffer)) >= 0; ) {
        if (canStall && isStalled) {
          Uninterruptibles.awaitUninterruptibly(resumption);
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException expected) {
      // One side has closed its socket.
    }
  }
}
