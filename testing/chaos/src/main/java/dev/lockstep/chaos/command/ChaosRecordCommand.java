package dev.lockstep.chaos.command;

import static java.util.Objects.requireNonNull;

import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.chaos.record.Recorder;
import dev.lockstep.chaos.record.RecorderConfig;
import dev.lockstep.cli.cluster.ClusterFile;
import dev.lockstep.cli.option.ConnectionOptions;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.storage.S3Config;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lockstep chaos record}. */
@Command(
    name = "record",
    description = {
      "Run the workload against a running cluster and write its history. Injects no faults.",
      "Java-client uploads use the AWS SDK's default credentials, or those of --dir."
    })
final class ChaosRecordCommand implements Callable<Integer> {
  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final LoadOptions load = new LoadOptions();

  @Option(names = "--history", required = true, paramLabel = "FILE", description = "A new file.")
  private @Nullable Path historyFile;

  @Option(
      names = "--run",
      required = true,
      description = "A new name for the run, the same for all its recorders.")
  private String runName = "";

  @Option(names = "--recorder", description = "A name that is unique in the run. Default: r0.")
  private String recorderName = "r0";

  @Option(
      names = "--import-prefix",
      paramLabel = "URI",
      description = "With --dir: one of the nodes' import-prefixes. Default: no imports.")
  private @Nullable String importPrefix;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientConfig client = ClientConfig.of(connection.getUrls(), connection.getToken());
    if (connection.getDirectory().isPresent()) {
      client = ClientConfig.fromClusterDirectory(connection.getDirectory().get());
    }
    S3Config importStore = null;
    if (importPrefix != null) {
      Path directory =
          connection
              .getDirectory()
              .orElseThrow(() -> new IllegalArgumentException("--import-prefix needs --dir"));
      importStore = ClusterAdmin.createStoreConfig(ClusterFile.read(directory), importPrefix);
    }
    RecorderConfig config = load.createConfig(client, runName, recorderName, importStore);
    try (HistoryWriter history = new HistoryWriter(requireNonNull(historyFile));
        Recorder recorder = new Recorder(config, history)) {
      recorder.startLoad();
      Thread.sleep(load.duration);
      recorder.stopLoad();
      recorder.recordFinalState();
    }
    return 0;
  }
}
