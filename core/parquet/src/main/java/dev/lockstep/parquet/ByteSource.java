package dev.lockstep.parquet;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;

/** The bytes of a Parquet file. Its streams are independent of each other. */
@FunctionalInterface
interface ByteSource {
  InputStream openStream(long offset);

  /** Reads {@code file} without changing its position. The caller closes it. */
  static ByteSource ofFile(FileChannel file) {
    return offset ->
        new BufferedInputStream(
            Channels.newInputStream(
                new ReadableByteChannel() {
                  private long position = offset;

                  @Override
                  public int read(ByteBuffer target) throws IOException {
                    int readCount = file.read(target, position);
                    position += Math.max(0, readCount);
                    return readCount;
                  }

                  @Override
                  public boolean isOpen() {
                    return file.isOpen();
                  }

                  @Override
                  public void close() {}
                }));
  }

  /** Reads {@code content}, which is the part of a file from {@code startOffset} on. */
  static ByteSource ofRange(byte[] content, long startOffset) {
    return offset -> {
      int index = Math.toIntExact(offset - startOffset);
      return new ByteArrayInputStream(content, index, content.length - index);
    };
  }
}
