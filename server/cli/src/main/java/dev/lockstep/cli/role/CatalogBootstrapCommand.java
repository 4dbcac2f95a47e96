package dev.lockstep.cli.role;

import dev.lockstep.catalogserver.CatalogServer;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lockstep catalog bootstrap}. */
@Command(
    name = "bootstrap",
    description =
        "Allow a new, empty catalog. Run it once, on one member, before or after starting the"
            + " members. It has no effect if any member has data.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class CatalogBootstrapCommand implements Runnable {
  @Spec private CommandSpec command;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      required = true,
      description = "The data directory of one member.")
  private Path dataDirectory;

  @Override
  public void run() {
    CatalogServer.requestBootstrap(dataDirectory);
    command
        .commandLine()
        .getOut()
        .println("The catalog will be created once all members are running and none has data.");
  }
}
