package dev.lockstep.format;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** CRC32C checksums, which every reference in the format carries. */
public final class Checksums {
  private static final int FILE_BUFFER_BYTES = 64 << 10;

  private Checksums() {}

  public static int compute(byte[] bytes) {
    return compute(ByteBuffer.wrap(bytes));
  }

  /** Returns the checksum of the remaining bytes without moving the position of {@code bytes}. */
  public static int compute(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }

  public static int compute(ByteString bytes) {
    ChecksumOutput output = new ChecksumOutput();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return (int) output.checksum.getValue();
  }

  /** Reads the array of a ByteString, which {@link CRC32C} would copy from a read-only buffer. */
  private static final class ChecksumOutput extends ByteOutput {
    final CRC32C checksum = new CRC32C();

    @Override
    public void write(byte value) {
      checksum.update(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      checksum.update(bytes, offset, length);
    }

    @Override
    public void write(ByteBuffer bytes) {
      checksum.update(bytes);
    }

    @Override
    public void writeLazy(byte[] bytes, int offset, int length) {
      write(bytes, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer bytes) {
      write(bytes);
    }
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
    checkEqual(compute(bytes), expectedChecksum, source);
  }

  public static void verify(ByteString bytes, int expectedChecksum, Object source) {
    checkEqual(compute(bytes), expectedChecksum, source);
  }

  private static void checkEqual(int actualChecksum, int expectedChecksum, Object source) {
    if (actualChecksum != expectedChecksum) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "checksum mismatch in %s: expected=%08x, actual=%08x"
              .formatted(source, expectedChecksum, actualChecksum));
    }
  }
}
