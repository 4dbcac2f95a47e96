package dev.lockstep.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The threads of this process as Linux lists them, those of the JVM included. */
final class NativeThreads {
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

  private NativeThreads() {}

  /** Returns no ids on other systems. */
  static List<Integer> listThreadIds() {
    try (Stream<Path> tasks = Files.list(TASK_DIRECTORY)) {
      return tasks
          .map(task -> Integer.valueOf(TASK_DIRECTORY.relativize(task).toString()))
          .toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  /** Returns empty if the thread has ended. */
  static Optional<String> findName(int threadId) {
    try {
      return Optional.of(Files.readString(TASK_DIRECTORY.resolve(threadId + "/comm")).strip());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
