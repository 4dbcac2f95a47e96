package dev.lockstep.query.cache;

import dev.lockstep.format.Checksums;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;

/** Writes a new file from adjacent parts that arrive in any order. Thread-safe. */
final class PartWriter implements AutoCloseable {
  private record Part(int length, int checksum) {}

  private final Path path;
  private final FileChannel output;
  private final Map<Long, Part> partsByPosition = new ConcurrentSkipListMap<>();

  PartWriter(Path path) throws IOException {
    this.path = path;
    this.output = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  void writePart(ByteBuffer bytes, long position) {
    partsByPosition.put(position, new Part(bytes.remaining(), Checksums.compute(bytes)));
    try {
      for (long next = position; bytes.hasRemaining(); ) {
        next += output.write(bytes, next);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the CRC32C of the file, after checking that each part is as it was written. */
  int computeChecksum() throws IOException {
    CRC32C checksum = new CRC32C();
    try (InputStream input = Files.newInputStream(path)) {
      for (Part part : partsByPosition.values()) {
        byte[] bytes = input.readNBytes(part.length());
        if (Checksums.compute(bytes) != part.checksum()) {
          throw new IOException(path + " does not have the content that was written");
        }
        checksum.update(bytes);
      }
    }
    return (int) checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
