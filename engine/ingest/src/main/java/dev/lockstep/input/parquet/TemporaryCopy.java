package dev.lockstep.input.parquet;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/**
 * A temporary file that gives random access to a stream. A failure to read the stream is an {@link
 * IOException}, which readers report as invalid input. A failure of the file is an {@link
 * UncheckedIOException}, which a node reports as retryable.
 */
record TemporaryCopy(FileChannel channel) implements Closeable {
  private static final int BUFFER_BYTES = 64 << 10;

  static TemporaryCopy create() {
    try {
      return new TemporaryCopy(
          FileChannel.open(
              Files.createTempFile("lockstep-input-", ".parquet"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create a temporary file for a compressed input", e);
    }
  }

  void appendStream(InputStream input) throws IOException {
    byte[] buffer = new byte[BUFFER_BYTES];
    for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
      appendBytes(ByteBuffer.wrap(buffer, 0, length));
    }
  }

  private void appendBytes(ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot decompress the input to a temporary file", e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
