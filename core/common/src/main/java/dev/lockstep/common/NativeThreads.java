package dev.lockstep.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The threads of this process as Linux lists them, those of the JVM included. */
public final class NativeThreads {
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

  /** The threads of the common pool have another prefix. */
  private static final String CARRIER_NAME_PREFIX = "ForkJoinPool-";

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
    return readFile(threadId, "comm");
  }

  /** Returns whether a carrier of virtual threads runs or waits for a core. */
  public static boolean isAnyCarrierRunnable() {
    return readCarrierStates().anyMatch(state -> state == 'R');
  }

  /** Returns whether all carriers are in an interruptible sleep, and false on other systems. */
  static boolean areAllCarriersSleeping() {
    return readCarrierStates().distinct().toList().equals(List.of('S'));
  }

  private static Stream<Character> readCarrierStates() {
    // The line starts with "ID (NAME) STATE".
    return listThreadIds().stream()
        .flatMap(threadId -> readFile(threadId, "stat").stream())
        .filter(line -> line.startsWith(CARRIER_NAME_PREFIX, line.indexOf('(') + 1))
        .map(line -> line.charAt(line.lastIndexOf(')') + 2));
  }

  private static Optional<String> readFile(int threadId, String name) {
    try {
      return Optional.of(Files.readString(TASK_DIRECTORY.resolve(threadId + "/" + name)).strip());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
