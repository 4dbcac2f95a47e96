package dev.lockstep.benchmark.targets;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTimerTest {
  private static final Duration LEAD_TIME = Duration.ofMillis(100);

  @ParameterizedTest
  @ValueSource(ints = {1, 32})
  void timesFromTheScheduledSendToTheLastByte(int coreCount) throws IOException {
    try (SocketPoller poller = SocketPoller.start(coreCount);
        ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket client = new TimedSocket()) {
      client.connect(listener.getLocalSocketAddress());
      long scheduledNanos = System.nanoTime() + LEAD_TIME.toNanos();
      RequestTimer timer = new RequestTimer(scheduledNanos, poller);
      AtomicLong sendNanos = new AtomicLong();
      CompletableFuture<Long> readEndNanos =
          CompletableFuture.supplyAsync(
              () ->
                  timer.timeRequest(
                      /* usesTimedSockets= */ true,
                      () -> {
                        RequestTimer.setSendListener(() -> sendNanos.set(System.nanoTime()));
                        return exchangeTwoBytes(client);
                      }),
              Futures.VIRTUAL_THREADS);

      try (Socket server = listener.accept()) {
        assertThat(server.getInputStream().readNBytes(2)).containsExactly(1, 2);
        assertThat(sendNanos).hasValueBetween(scheduledNanos, System.nanoTime());
        server.getOutputStream().write(3);
        Uninterruptibles.sleepUninterruptibly(LEAD_TIME);
        long lastByteNanos = System.nanoTime();
        server.getOutputStream().write(4);

        long maxLatencyNanos = readEndNanos.join() - scheduledNanos;
        assertThat(timer.getLatencyNanos())
            .isBetween(lastByteNanos - scheduledNanos, maxLatencyNanos);
      }
    }
  }

  private static long exchangeTwoBytes(Socket socket) {
    try {
      socket.getOutputStream().write(1);
      socket.getOutputStream().write(2);
      assertThat(socket.getInputStream().readNBytes(2)).containsExactly(3, 4);
      return System.nanoTime();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
