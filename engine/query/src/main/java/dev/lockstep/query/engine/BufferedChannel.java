package dev.lockstep.query.engine;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.Arrays;

/**
 * Writes to a stream in large pieces. {@link java.nio.channels.Channels#newChannel(OutputStream)}
 * writes 8 KiB at a time, and each write costs an HTTP chunk and a system call.
 */
final class BufferedChannel implements WritableByteChannel {
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  private final OutputStream output;
  private byte[] buffer = new byte[0];
  private int size;

  BufferedChannel(OutputStream output) {
    this.output = output;
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    if (size == MAX_BUFFER_BYTES) {
      flush();
    }
    int length = Math.min(source.remaining(), MAX_BUFFER_BYTES - size);
    if (size + length > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(MAX_BUFFER_BYTES, 2 * (size + length)));
    }
    source.get(buffer, size, length);
    size += length;
    return length;
  }

  void flush() throws IOException {
    output.write(buffer, 0, size);
    size = 0;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  /** Neither flushes nor closes the stream. */
  @Override
  public void close() {}
}
