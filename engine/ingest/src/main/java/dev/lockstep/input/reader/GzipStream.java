package dev.lockstep.input.reader;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Decompresses all members of a gzip file, within limits. The JDK's decoder would take a damaged
 * header of a later member for the end of the file.
 */
final class GzipStream extends InputStream {
  /** Bounds the work that a small compressed upload can cause. */
  private static final long MAX_DECOMPRESSED_BYTES = 64L << 30;

  /** The decoder holds a header's name and comment in memory, whatever their length. */
  private static final int MAX_INPUT_BYTES_PER_READ = 1 << 20;

  private static final int MAX_OUTPUT_BYTES_PER_READ = 64 << 10;

  private final InputStream decoder;
  private final String displayName;
  private long decompressedBytes;
  private long inputBytesInRead;

  GzipStream(InputStream input, String displayName) throws IOException {
    this.displayName = displayName;
    InputStream limitedInput =
        new ProxyInputStream(input) {
          @Override
          protected void afterRead(int byteCount) throws IOException {
            inputBytesInRead += byteCount;
            if (inputBytesInRead > MAX_INPUT_BYTES_PER_READ) {
              throw new IOException(
                  "the gzip stream has over %d bytes without content"
                      .formatted(MAX_INPUT_BYTES_PER_READ));
            }
          }
        };
    this.decoder =
        GzipCompressorInputStream.builder()
            .setInputStream(limitedInput)
            .setDecompressConcatenated(true)
            .get();
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (decompressedBytes > MAX_DECOMPRESSED_BYTES) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s: the decompressed size exceeds the limit of %d bytes"
              .formatted(displayName, MAX_DECOMPRESSED_BYTES));
    }
    inputBytesInRead = 0;
    try {
      int readCount = decoder.read(buffer, offset, Math.min(length, MAX_OUTPUT_BYTES_PER_READ));
      decompressedBytes += readCount;
      return readCount;
    } catch (EOFException e) {
      // Some parsers take an EOFException for the regular end of their input.
      throw new IOException("the gzip stream is truncated", e);
    }
  }

  @Override
  public void close() throws IOException {
    decoder.close();
  }
}
