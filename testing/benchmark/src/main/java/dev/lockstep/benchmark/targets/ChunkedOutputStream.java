package dev.lockstep.benchmark.targets;

import com.google.common.io.ByteSource;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects a request body in small arrays. ZGC maps memory for each array of several megabytes,
 * which stalls all threads of the generator. See journal/volume-collapse.md.
 */
final class ChunkedOutputStream extends OutputStream {
  private static final int FIRST_CHUNK_BYTES = 8 << 10;
  private static final int MAX_CHUNK_BYTES = 128 << 10;

  private final List<ByteSource> fullChunks = new ArrayList<>();
  private byte[] chunk = new byte[FIRST_CHUNK_BYTES];
  private int usedBytes;

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      if (usedBytes == chunk.length) {
        fullChunks.add(ByteSource.wrap(chunk));
        chunk = new byte[Math.min(MAX_CHUNK_BYTES, 2 * chunk.length)];
        usedBytes = 0;
      }
      int byteCount = Math.min(length - copiedBytes, chunk.length - usedBytes);
      System.arraycopy(bytes, offset + copiedBytes, chunk, usedBytes, byteCount);
      usedBytes += byteCount;
      copiedBytes += byteCount;
    }
  }

  /** Returns the bytes written so far, without copying them. */
  ByteSource toByteSource() {
    List<ByteSource> chunks = new ArrayList<>(fullChunks);
    chunks.add(ByteSource.wrap(chunk).slice(0, usedBytes));
    return ByteSource.concat(chunks);
  }
}
