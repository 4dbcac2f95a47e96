package dev.lockstep.catalogserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.zookeeper.common.AtomicFileWritingIdiom;

/**
 * One file for the first transaction of each epoch, with the zxid that the disk held before it.
 * Zxids do not show where an epoch ended, so a replay could not tell that it has lost that end.
 */
record EpochLinks(Path directory) {
  static final String FILE_PREFIX = "epochLink";

  /** Must complete before {@code firstZxid} is logged. */
  void writeLink(long previousZxid, long firstZxid) throws IOException {
    var _ =
        new AtomicFileWritingIdiom(
            getFile(firstZxid).toFile(),
            (OutputStream output) -> output.write(Long.toHexString(previousZxid).getBytes(UTF_8)));
    HistoryFiles.syncPath(directory);
  }

  /** Returns 0 if {@code firstZxid} has no link, as in a log of an earlier release. */
  long readPreviousZxid(long firstZxid) {
    Path file = getFile(firstZxid);
    try {
      return Files.exists(file) ? Long.parseLong(Files.readString(file), 16) : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getFile(long firstZxid) {
    return directory.resolve(FILE_PREFIX + "." + Long.toHexString(firstZxid));
  }
}
