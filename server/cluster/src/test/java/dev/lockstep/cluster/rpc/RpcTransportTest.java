package dev.lockstep.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lockstep.cluster.rpc.RpcMethod.Codec;
import dev.lockstep.common.MonotonicClock;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RpcTransportTest {
  private static final RpcSecurity SECURITY = new RpcSecurity("cluster-secret", null);
  private static final RpcMethod<byte[], byte[]> ECHO =
      new RpcMethod<>("Echo", Codec.BYTES, Codec.BYTES);
  private static final RpcMethod<byte[], byte[]> STREAM =
      new RpcMethod<>("Stream", Codec.BYTES, Codec.BYTES);
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int MESSAGE_COUNT = 200;

  @AutoClose
  private final RpcServer server =
      RpcServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), SECURITY);

  @AutoClose private final RpcClient client = new RpcClient(SECURITY, MonotonicClock.SYSTEM);
  private final String address = "127.0.0.1:" + server.getPort();
  private final Semaphore events = new Semaphore(0);

  @Test
  void keepsConcurrentMessagesOfAllSizesApart() {
    server.registerMethod(ECHO, request -> request);

    List<CompletableFuture<byte[]>> responses =
        IntStream.range(0, MESSAGE_COUNT)
            .mapToObj(seed -> client.startCall(address, ECHO, createMessage(seed), TIMEOUT))
            .toList();

    for (int seed = 0; seed < MESSAGE_COUNT; seed++) {
      assertThat(responses.get(seed).join()).isEqualTo(createMessage(seed));
    }
  }

  @Test
  void streamsResponsesInOrder() {
    server.registerStream(
        STREAM,
        (_, sink) ->
            IntStream.range(0, MESSAGE_COUNT)
                .forEach(seed -> sink.sendResponse(createMessage(seed))));

    try (ResponseStream<byte[]> stream = openStream()) {
      for (int seed = 0; seed < MESSAGE_COUNT; seed++) {
        assertThat(readResponse(stream)).isEqualTo(createMessage(seed));
      }
    }
  }

  @Test
  void blocksOnlyTheStreamThatIsNotReadUntilItIsCancelled() {
    AtomicInteger sentCount = new AtomicInteger();
    CompletableFuture<Integer> end = new CompletableFuture<>();
    server.registerMethod(ECHO, request -> request);
    server.registerStream(
        STREAM,
        (_, sink) -> {
          try {
            while (sentCount.incrementAndGet() < 1000) {
              sink.sendResponse(new byte[256 << 10]);
            }
          } finally {
            end.complete(sentCount.get());
          }
        });

    try (ResponseStream<byte[]> stream = openStream()) {
      readResponse(stream);
      for (int seed = 0; seed < MESSAGE_COUNT; seed++) {
        client.call(address, ECHO, createMessage(seed), TIMEOUT, TIMEOUT);
      }
    }

    assertThat(end.join()).isLessThan(64);
  }

  @Test
  void reportsThatRequestForUnregisteredMethodWasNotExecuted() {
    try (ResponseStream<byte[]> stream = openStream()) {
      assertThatThrownBy(() -> readResponse(stream)).isInstanceOf(PeerUnavailableException.class);
      assertThat(stream.isRequestSent()).isFalse();
    }
  }

  @Test
  void failsCallAtItsDeadline() {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    server.registerMethod(ECHO, _ -> response.join());

    assertThatThrownBy(
            () -> client.call(address, ECHO, new byte[0], Duration.ofMillis(20), TIMEOUT))
        .isInstanceOf(PeerUnavailableException.class);
    response.complete(new byte[0]);
  }

  private ResponseStream<byte[]> openStream() {
    return client.openStream(address, STREAM, new byte[0], events);
  }

  private byte[] readResponse(ResponseStream<byte[]> stream) {
    byte[] response = stream.pollResponse();
    while (response == null) {
      events.acquireUninterruptibly();
      response = stream.pollResponse();
    }
    return response;
  }

  private static byte[] createMessage(int seed) {
    Random random = new Random(seed);
    byte[] message = new byte[random.nextInt(1 << random.nextInt(21))];
    random.nextBytes(message);
    return message;
  }
}
