package dev.lockstep.chaos.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The transaction logs and snapshots in the data directory of a catalog member. */
record CatalogLogs(Path dataDirectory) {
  private static final int HEADER_BYTES = 16;

  /** A record is a checksum, a length, the transaction and an end marker. */
  private static final int RECORD_PREFIX_BYTES = Long.BYTES + Integer.BYTES;

  /** Returns the end of the records in the newest log, whose preallocated rest is zeros. */
  long getWrittenBytes() throws IOException {
    byte[] log = Files.readAllBytes(listFiles("log.").getLast());
    int length = log.length;
    while (length > 0 && log[length - 1] == 0) {
      length--;
    }
    return length;
  }

  /**
   * Cuts an older log before or inside the record that holds {@code text}, and deletes the
   * snapshots that would replace that log. Returns the log, or empty if none holds {@code text}.
   */
  Optional<Path> truncateOlderLog(String text, boolean isInsideRecord) throws IOException {
    List<Path> logs = listFiles("log.");
    for (Path log : logs.subList(0, Math.max(0, logs.size() - 1))) {
      byte[] content = Files.readAllBytes(log);
      int offset = new String(content, ISO_8859_1).indexOf(text);
      if (offset >= 0) {
        try (RandomAccessFile file = new RandomAccessFile(log.toFile(), "rw")) {
          file.setLength(isInsideRecord ? offset : findRecordStart(content, offset));
        }
        for (Path snapshot : listFiles("snapshot.")) {
          if (getZxid(snapshot) >= getZxid(log)) {
            Files.delete(snapshot);
          }
        }
        return Optional.of(log);
      }
    }
    return Optional.empty();
  }

  private static int findRecordStart(byte[] log, int offset) {
    int start = HEADER_BYTES;
    for (int next = start; next <= offset; ) {
      start = next;
      next += RECORD_PREFIX_BYTES + ByteBuffer.wrap(log).getInt(start + Long.BYTES) + 1;
    }
    return start;
  }

  private List<Path> listFiles(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory.resolve("current/version-2"))) {
      return files
          .filter(file -> file.toFile().getName().matches(prefix + "[0-9a-f]+"))
          .sorted(Comparator.comparingLong(CatalogLogs::getZxid))
          .toList();
    }
  }

  private static long getZxid(Path file) {
    String name = file.toFile().getName();
    return Long.parseLong(name.substring(name.indexOf('.') + 1), 16);
  }
}
