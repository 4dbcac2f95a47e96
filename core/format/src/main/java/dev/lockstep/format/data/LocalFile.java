package dev.lockstep.format.data;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.Checksums;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file on the local disk that is the only copy of its content.
 *
 * @param checksum the CRC32C of the content, computed before it reached the disk
 */
public record LocalFile(Path path, int checksum) {
  public static LocalFile write(Path path, byte[] content) throws IOException {
    return new LocalFile(Files.write(path, content), Checksums.compute(content));
  }

  /** Throws {@code UNAVAILABLE} if the file no longer has its content. */
  public void verifyContent() throws IOException {
    verifyChecksum(Checksums.computeForFile(path));
  }

  /** Returns the content, or throws {@code UNAVAILABLE} if the file no longer has it. */
  public byte[] readContent() throws IOException {
    byte[] content = Files.readAllBytes(path);
    verifyChecksum(Checksums.compute(content));
    return content;
  }

  void verifyChecksum(int actualChecksum) {
    if (actualChecksum != checksum) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "%s was damaged on the local disk: expected checksum=%08x, actual=%08x; retry the request"
              .formatted(path, checksum, actualChecksum));
    }
  }
}
