package dev.lockstep.chaos.command;

import dev.lockstep.chaos.record.Recorder;
import dev.lockstep.cli.option.ConnectionOptions;
import dev.lockstep.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lockstep chaos reread}. */
@Command(
    name = "reread",
    description = "Look up every key and read every table again, and append that to each history.")
final class ChaosRereadCommand implements Callable<Integer> {
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "One history per recorder.")
  private List<Path> files = List.of();

  @Override
  public Integer call() throws IOException {
    ClientConfig client = ClientConfig.of(connection.getUrls(), connection.getToken());
    for (Path file : files) {
      Recorder.appendFinalState(file, client);
    }
    return 0;
  }
}
