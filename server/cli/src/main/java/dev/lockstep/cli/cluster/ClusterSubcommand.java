package dev.lockstep.cli.cluster;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command on one cluster directory. {@link #call} returns the exit code. */
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
abstract class ClusterSubcommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--dir",
      paramLabel = "D",
      required = true,
      description = "The directory that holds the cluster's settings, data and logs.")
  Path directory;

  PrintWriter getOutput() {
    return command.commandLine().getOut();
  }
}
