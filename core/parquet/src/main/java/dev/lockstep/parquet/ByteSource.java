package dev.lockstep.parquet;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** The bytes of a Parquet file. The sources that this interface creates are thread-safe. */
@FunctionalInterface
public interface ByteSource {
  /** Returns a heap buffer that must not be modified. It is shorter if the source ends. */
  ByteBuffer readRange(long offset, int length) throws IOException;

  /** Returns a stream of the {@code length} bytes from {@code startOffset} on. */
  default InputStream openStream(long startOffset, long length) {
    return new InputStream() {
      private long offset = startOffset;

      @Override
      public int read() throws IOException {
        byte[] target = new byte[1];
        return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
      }

      @Override
      public int read(byte[] target, int index, int maxCount) throws IOException {
        ByteBuffer part =
            readRange(offset, (int) Math.min(maxCount, startOffset + length - offset));
        int count = part.remaining();
        part.get(target, index, count);
        offset += count;
        return count == 0 && maxCount > 0 ? -1 : count;
      }
    };
  }

  /** Reads {@code file} without changing its position. The caller closes it. */
  static ByteSource ofFile(FileChannel file) {
    return (offset, length) -> {
      ByteBuffer target = ByteBuffer.allocate(length);
      int readCount = 0;
      while (target.hasRemaining() && readCount >= 0) {
        // The channel copies through a direct buffer of the requested size, which a thread keeps.
        ByteBuffer part = target.slice(target.position(), Math.min(target.remaining(), 256 << 10));
        readCount = file.read(part, offset + target.position());
        target.position(target.position() + part.position());
      }
      return target.flip();
    };
  }

  /** Reads {@code content}, which is the part of a file from {@code startOffset} on. */
  static ByteSource ofRange(byte[] content, long startOffset) {
    return (offset, length) -> {
      int index = Math.toIntExact(offset - startOffset);
      return ByteBuffer.wrap(content).slice(index, Math.min(length, content.length - index));
    };
  }
}
