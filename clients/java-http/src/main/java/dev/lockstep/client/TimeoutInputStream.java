package dev.lockstep.client;

import com.google.common.io.Closeables;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A response body whose bulk reads fail after a timeout, which the JDK's client lacks. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks do not throw.
final class TimeoutInputStream extends FilterInputStream {
  private final Duration timeout;

  TimeoutInputStream(InputStream input, Duration timeout) {
    super(input);
    this.timeout = timeout;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    CompletableFuture<Boolean> hasTimedOut =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
    // Closing the body fails a blocked read.
    hasTimedOut.thenAccept(
        isExpired -> {
          if (isExpired) {
            Closeables.closeQuietly(in);
          }
        });
    try {
      return super.read(buffer, offset, length);
    } catch (IOException e) {
      throw hasTimedOut.isDone()
          ? new IOException("the node sent no data within requestTimeout=" + timeout, e)
          : e;
    } finally {
      hasTimedOut.complete(false);
    }
  }
}
