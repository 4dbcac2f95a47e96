package dev.lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;

/** The exit code of one {@code lockstep} command, and its stdout and stderr together. */
public record CommandResult(int exitCode, String output) {
  /** Runs the command in this process. */
  public static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        LockstepCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
    return new CommandResult(exitCode, output.toString());
  }

  /** Runs the command on the cluster in {@code directory}, and returns its output. */
  public static String runSuccessfully(Path directory, Object... arguments) {
    CommandResult result = runCommand(ObjectArrays.concat(arguments, "--dir=" + directory));
    assertThat(result.exitCode()).as(result.output()).isZero();
    return result.output();
  }
}
