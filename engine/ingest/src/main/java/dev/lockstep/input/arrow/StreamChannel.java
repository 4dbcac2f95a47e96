package dev.lockstep.input.arrow;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;

/** Unlike the JDK's adapter, which reads 8 KiB, this makes few system calls for a large batch. */
final class StreamChannel implements ReadableByteChannel {
  private static final int MAX_READ_BYTES = 128 << 10;

  private final InputStream input;
  private byte[] block = {};
  private boolean isOpen = true;

  StreamChannel(InputStream input) {
    this.input = input;
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    int maxLength = Math.min(target.remaining(), MAX_READ_BYTES);
    if (block.length < maxLength) {
      block = new byte[maxLength];
    }
    int length = input.read(block, 0, maxLength);
    target.put(block, 0, Math.max(0, length));
    return length;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public void close() throws IOException {
    isOpen = false;
    input.close();
  }
}
