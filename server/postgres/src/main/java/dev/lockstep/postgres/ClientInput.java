package dev.lockstep.postgres;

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
 * client has left, which only a read reveals. Thread-safe.
 */
final class ClientInput extends InputStream {
  private static final int BUFFER_BYTES = 16 << 10;

  private final InputShutdown shutdown;
  private final Socket transport;
  private final BufferedInputStream input;
  private final Semaphore permit = new Semaphore(1);
  private volatile int readTimeoutMillis;
  private volatile boolean isOpen = true;

  ClientInput(Socket transport, InputShutdown shutdown) throws IOException {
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
        shutdown.runUnlessShutDown(() -> isOpen = !findEnd());
      } finally {
        permit.release();
      }
    }
    return isOpen;
  }

  private boolean findEnd() {
    try {
      return readAhead();
    } catch (IOException _) {
      return true;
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
      return false;
    } catch (SocketTimeoutException _) {
      return false;
    } finally {
      input.reset();
      input.mark(0);
    }
  }
}
