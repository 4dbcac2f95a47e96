package dev.lockstep.chaos.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Runs short system commands. */
final class Subprocesses {
  private Subprocesses() {}

  /** Throws, with the command's output, unless it exits with 0. */
  static void runCommand(Object... command) throws IOException, InterruptedException {
    List<String> arguments = Arrays.stream(command).map(Object::toString).toList();
    Process process = new ProcessBuilder(arguments).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("'%s' failed: %s".formatted(String.join(" ", arguments), output));
    }
  }
}
