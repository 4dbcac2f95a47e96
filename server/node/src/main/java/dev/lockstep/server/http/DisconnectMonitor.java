package dev.lockstep.server.http;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.MonotonicClock;
import io.helidon.common.buffers.DataReader;
import io.helidon.webserver.CloseConnectionException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Notices that a client has left while its request runs. Only a read reveals that a socket is
 * closed, so a second thread waits for the client's next byte. That thread starts at the first call
 * of {@link #isOpen} on a slow request. Thread-safe.
 */
final class DisconnectMonitor implements ClientConnection {
  /** Nearly all requests finish sooner, and never share their socket with a second thread. */
  private static final Duration START_DELAY = Duration.ofMillis(200);

  private final DataReader input;
  private final long startNanos = MonotonicClock.SYSTEM.getNanos();
  private final AtomicBoolean canStart = new AtomicBoolean(true);
  private final CountDownLatch finished = new CountDownLatch(1);
  private volatile boolean isOpen = true;

  /** The caller must not read {@code input} until {@link #stop} has returned. */
  DisconnectMonitor(DataReader input) {
    this.input = input;
  }

  @Override
  public boolean isOpen() {
    if (MonotonicClock.SYSTEM.hasElapsed(startNanos, START_DELAY) && canStart.getAndSet(false)) {
      Thread.startVirtualThread(this::watchInput);
    }
    return isOpen;
  }

  /**
   * A read in progress cannot be cancelled, so this may block until the client sends its next
   * request or closes the connection. The response must have been sent.
   */
  void stop() {
    if (canStart.getAndSet(false)) {
      return;
    }
    try {
      finished.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CloseConnectionException("the server is stopping", e);
    }
  }

  private void watchInput() {
    try {
      input.ensureAvailable();
    } catch (RuntimeException _) {
      isOpen = false;
    } finally {
      finished.countDown();
    }
  }
}
