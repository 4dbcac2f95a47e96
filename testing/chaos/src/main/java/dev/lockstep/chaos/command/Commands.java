package dev.lockstep.chaos.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lockstep.chaos.history.Event.Audit;
import dev.lockstep.cli.LockstepCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;

/** Runs short system commands, and commands of the CLI. */
final class Commands {
  private Commands() {}

  /** Runs {@code lockstep arguments} in this process. */
  static Audit auditCommand(String... arguments) {
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text, true);
    int exitCode =
        LockstepCommand.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    return new Audit(arguments[0], exitCode == 0, text.toString());
  }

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
