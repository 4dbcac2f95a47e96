package dev.lockstep.server.http;

import dev.lockstep.common.MonotonicClock;
import io.helidon.common.socket.HelidonSocket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Closes the sockets whose read blocks too long, because Helidon's server ignores its read timeout.
 * A timer for each read would wake another thread every few kilobytes.
 */
final class ReadTimeouts {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Map<HelidonSocket, Long> START_NANOS = new ConcurrentHashMap<>();

  static {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("read-timeouts").daemon().factory())
            .scheduleWithFixedDelay(ReadTimeouts::closeExpiredSockets, 1, 1, TimeUnit.SECONDS);
  }

  private ReadTimeouts() {}

  static void startRead(HelidonSocket socket) {
    START_NANOS.put(socket, MonotonicClock.SYSTEM.getNanos());
  }

  static void finishRead(HelidonSocket socket) {
    START_NANOS.remove(socket);
  }

  private static void closeExpiredSockets() {
    START_NANOS.forEach(
        (socket, startNanos) -> {
          if (MonotonicClock.SYSTEM.hasElapsed(startNanos, TIMEOUT)
              && START_NANOS.remove(socket, startNanos)) {
            // Closing a TLS socket writes to it, which can block or fail.
            Thread.startVirtualThread(socket::close);
          }
        });
  }
}
