package dev.lockstep.chaos.command;

import dev.lockstep.chaos.record.RecorderConfig;
import dev.lockstep.client.ClientConfig;
import dev.lockstep.storage.S3Config;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a recorder. */
final class LoadOptions {
  @Option(names = "--duration", description = "How long the load runs. Default: 2m.")
  Duration duration = Duration.ofMinutes(2);

  @Option(names = "--seed", description = "Selects the requests and faults. Default: 1.")
  long seed = 1;

  @Option(names = "--retention", description = "The cluster's retention period. Default: 20s.")
  Duration retention = Duration.ofSeconds(20);

  @Option(names = "--commit-rate", description = "Commits per second. Default: 20.")
  double commitsPerSecond = 20;

  @Option(names = "--read-rate", description = "Pages per second. Default: 40.")
  double readsPerSecond = 40;

  @Option(
      names = "--python",
      paramLabel = "PROGRAM",
      description = "An interpreter that can import the Python client. Default: no such requests.")
  private @Nullable String python;

  RecorderConfig createConfig(
      ClientConfig client, String runName, String recorderName, @Nullable S3Config importStore) {
    return new RecorderConfig(
        client,
        runName,
        recorderName,
        seed,
        retention,
        commitsPerSecond,
        readsPerSecond,
        importStore,
        python);
  }
}
