package dev.lockstep.server.http;

import dev.lockstep.server.service.Limits;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Fails with {@code LIMIT_EXCEEDED} once more bytes than the limit have been read. */
final class LimitedInputStream extends FilterInputStream {
  private final Limits limit;
  private long totalBytes;

  LimitedInputStream(InputStream input, Limits limit) {
    super(input);
    this.limit = limit;
  }

  @Override
  public int read() throws IOException {
    int value = super.read();
    countBytes(value < 0 ? 0 : 1);
    return value;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    int byteCount = super.read(buffer, offset, length);
    countBytes(Math.max(0, byteCount));
    return byteCount;
  }

  private void countBytes(int byteCount) {
    totalBytes += byteCount;
    limit.checkValue(totalBytes);
  }
}
