package dev.lockstep.server.http;

import dev.lockstep.commit.ClientConnection;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.server.service.Limits;
import io.helidon.common.socket.HelidonSocket;
import io.helidon.http.HeaderValues;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.ServerRequest;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The body of a request, and what happens to its unread rest after an error. */
final class RequestBody {
  private static final long MAX_BYTES_TO_KEEP_ALIVE = 1 << 20;
  private static final Duration MAX_LINGER_TIME = Duration.ofSeconds(10);

  private static final int BUFFER_BYTES = 64 << 10;

  private final ServerRequest request;
  private @Nullable InputStream stream;
  private @Nullable DisconnectMonitor monitor;
  private boolean isExhausted;

  RequestBody(ServerRequest request) {
    this.request = request;
  }

  /** Opens the body. A declared length above {@code limit} is refused before anything is read. */
  InputStream openStream(Limits limit) {
    limit.checkValue(request.headers().contentLength().orElse(0));
    return new LimitedInputStream(getStream(), limit);
  }

  /** Returns whether the rest is short enough to read it and keep the connection. */
  boolean isShort() {
    return !request.content().hasEntity()
        || (!isAwaitingContinue()
            && request.headers().contentLength().orElse(Long.MAX_VALUE) <= MAX_BYTES_TO_KEEP_ALIVE);
  }

  /**
   * Reads and drops the rest for a limited time. Many clients read the response only after they
   * have sent everything, and would otherwise see a connection reset instead of the error.
   */
  void discardRest() {
    if (isAwaitingContinue() || isExhausted) {
      return;
    }
    long startNanos = System.nanoTime();
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      boolean hasMore = true;
      while (hasMore && !MonotonicClock.SYSTEM.hasElapsed(startNanos, MAX_LINGER_TIME)) {
        hasMore = getStream().read(buffer) >= 0;
      }
      if (hasMore) {
        throw new IOException("the client is still sending after " + MAX_LINGER_TIME);
      }
    } catch (IOException | RuntimeException e) {
      throw new CloseConnectionException("the request body is incomplete", e);
    }
  }

  /** Watches the connection until {@link #stopMonitor}. The body must have been read. */
  ClientConnection startMonitor() {
    monitor = new DisconnectMonitor(CurrentConnection.getContext().dataReader());
    return monitor;
  }

  /** Returns the connection's input to Helidon. The response must have been sent. */
  void stopMonitor() {
    if (monitor != null) {
      monitor.stop();
    }
  }

  /** Returns whether the client holds back the body until it gets "100 Continue". */
  private boolean isAwaitingContinue() {
    return stream == null && request.headers().contains(HeaderValues.EXPECT_100);
  }

  private InputStream getStream() {
    if (stream == null) {
      stream =
          request.content().hasEntity()
              ? new ConnectionStream(request.content().inputStream())
              : InputStream.nullInputStream();
    }
    return stream;
  }

  /** Reports a client that stops sending as the client's error, not as a defect of the node. */
  private final class ConnectionStream extends FilterInputStream {
    private final HelidonSocket socket = CurrentConnection.getContext().serverSocket();

    ConnectionStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
      ReadTimeouts.startRead(socket);
      try {
        int byteCount = super.read(buffer, offset, length);
        isExhausted = byteCount < 0;

        return byteCount;
      } catch (IOException | RuntimeException e) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST, "the request body is incomplete or malformed", e);
      } finally {
        ReadTimeouts.finishRead(socket);
      }
    }
  }
}
