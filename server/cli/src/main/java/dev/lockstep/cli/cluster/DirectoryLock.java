package dev.lockstep.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Serializes the commands that spawn processes or rewrite the files of one cluster directory. */
final class DirectoryLock {
  interface LockedAction<T> {
    T run() throws IOException;
  }

  private DirectoryLock() {}

  /** Synchronized because a file lock excludes other processes, but not other threads. */
  static synchronized <T> T runLocked(Path clusterDirectory, LockedAction<T> action) {
    try (FileChannel channel =
        FileChannel.open(
            clusterDirectory.resolve(".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      channel.lock();
      return action.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
