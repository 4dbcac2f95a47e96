package dev.lockstep.postgres;

import dev.lockstep.common.MonotonicClock;
import dev.lockstep.postgres.wire.InputShutdown;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * The buffered input of a session. While a statement runs, another thread can find out whether the
 * client has left, which only a read or a failed write reveals. Thread-safe.
 */
final class ClientInput extends InputStream {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  private final InputShutdown shutdown;
  private final Socket transport;
  private final BufferedInputStream input;
  private final ClientOutput output;
  private final Semaphore permit = new Semaphore(1);
  private volatile int readTimeoutMillis;
  private volatile boolean isOpen = true;

  /** The time of the last read or probe. Guarded by {@link #permit}. */
  private long lastActivityNanos = MonotonicClock.SYSTEM.getNanos();

  ClientInput(Socket transport, ClientOutput output, InputShutdown shutdown) throws IOException {
    this.output = output;
    this.shutdown = shutdown;
    this.transport = transport;
    this.input = new BufferedInputStream(transport.getInputStream(), BUFFER_BYTES);
  }

  @Override
  public int read() throws IOException {
    byte[] value = new byte[1];
    return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    permit.acquireUninterruptibly();
    try {
      transport.setSoTimeout(readTimeoutMillis);
      return input.read(bytes, offset, length);
    } finally {
      lastActivityNanos = MonotonicClock.SYSTEM.getNanos();
      permit.release();
    }
  }

  /** Bounds the wait of later reads; zero means forever. */
  void setReadTimeout(Duration timeout) {
    readTimeoutMillis = Math.toIntExact(timeout.toMillis());
  }

  /** Looks for the end of the stream behind the unread messages, for about a millisecond. */
  boolean isOpen() {
    // A session that is reading notices the end itself.
    if (isOpen && permit.tryAcquire()) {
      try {
        // A draining node shuts the input down, and lets running statements finish. TLS 1.2 has no
        // half-close, so a read of that end would close the output too.
        shutdown.runUnlessShutDown(this::checkForEnd);
      } finally {
        permit.release();
      }
    }
    return isOpen;
  }

  private void checkForEnd() {
    try {
      if (readAhead()) {
        isOpen = false;
      }
    } catch (IOException _) {
      isOpen = false;
    }
  }

  private boolean readAhead() throws IOException {
    transport.setSoTimeout(1);
    input.mark(BUFFER_BYTES);
    try {
      for (int byteCount = 0; byteCount < BUFFER_BYTES; byteCount++) {
        if (input.read() < 0) {
          return true;
        }
      }
      // The end may be behind more input than the buffer holds.
      if (MonotonicClock.SYSTEM.hasElapsed(lastActivityNanos, PROBE_INTERVAL)) {
        lastActivityNanos = MonotonicClock.SYSTEM.getNanos();
        output.startProbe(() -> isOpen = false);
      }
      return false;
    } catch (SocketTimeoutException _) {
      return false;
    } finally {
      input.reset();
      input.mark(0);
    }
  }
}
