package dev.lockstep.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.commit.ClientConnection;
import io.helidon.common.buffers.DataReader;
import io.helidon.webserver.CloseConnectionException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * Notices that a client has left while its commit runs. Only a read reveals that a socket is
 * closed, so a second thread waits for the client's next byte. Thread-safe.
 */
final class DisconnectMonitor implements ClientConnection {
  /** Nearly all commits finish sooner, and never share their socket with a second thread. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  private final CountDownLatch stopRequest = new CountDownLatch(1);
  private final CountDownLatch finished = new CountDownLatch(1);
  private volatile boolean isOpen = true;

  private DisconnectMonitor() {}

  /** The caller must not read {@code input} until {@link #stop} has returned. */
  static DisconnectMonitor start(DataReader input) {
    DisconnectMonitor monitor = new DisconnectMonitor();
    Thread.startVirtualThread(() -> monitor.watchInput(input));
    return monitor;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  /**
   * A read in progress cannot be cancelled, so this may block until the client sends its next
   * request or closes the connection. The response must have been sent.
   */
  void stop() {
    stopRequest.countDown();
    try {
      finished.await();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CloseConnectionException("the server is stopping", e);
    }
  }

  private void watchInput(DataReader input) {
    try {
      if (!Uninterruptibles.awaitUninterruptibly(stopRequest, START_DELAY)) {
        input.ensureAvailable();
      }
    } catch (RuntimeException _) {
      isOpen = false;
    } finally {
      finished.countDown();
    }
  }
}
