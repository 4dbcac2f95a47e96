package dev.lockstep.parquet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** The bytes of a Parquet file. Thread-safe. */
@FunctionalInterface
interface ByteSource {
  /** Returns a heap buffer that must not be modified. It is shorter if the source ends. */
  ByteBuffer readRange(long offset, int length) throws IOException;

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
