package dev.lockstep.format;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** CRC32C checksums, which every reference in the format carries. */
public final class Checksums {
  private static final int FILE_BUFFER_BYTES = 64 << 10;

  private Checksums() {}

  public static int compute(byte[] bytes) {
    return compute(bytes, 0, bytes.length);
  }

  public static int compute(byte[] bytes, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, length);
    return (int) checksum.getValue();
  }

  /** Returns the checksum of the remaining bytes without moving the position of {@code bytes}. */
  public static int compute(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  public static int computeForFile(Path file) throws IOException {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[FILE_BUFFER_BYTES];
    try (InputStream input = Files.newInputStream(file)) {
      for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
        checksum.update(buffer, 0, length);
      }
    }
    return (int) checksum.getValue();
  }

  /** Throws {@code DATA_CORRUPTED}, naming {@code source}, unless the checksum matches. */
  public static void verify(ByteBuffer bytes, int expectedChecksum, Object source) {
    int actualChecksum = compute(bytes);
    if (actualChecksum != expectedChecksum) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "checksum mismatch in %s: expected=%08x, actual=%08x"
              .formatted(source, expectedChecksum, actualChecksum));
    }
  }
}
