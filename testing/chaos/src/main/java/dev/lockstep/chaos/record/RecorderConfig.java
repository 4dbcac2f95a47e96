package dev.lockstep.chaos.record;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.client.ClientConfig;
import dev.lockstep.storage.S3Config;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The target and the load of one recorder.
 *
 * @param runName prefixes datasets and keys. Recorders with the same run name share their tables.
 * @param recorderName unique within the run
 * @param retention the cluster's retention period
 * @param importStore where to write the files to import; null for no imports
 * @param python an interpreter that has the Python client; null for no such requests
 */
public record RecorderConfig(
    ClientConfig client,
    String runName,
    String recorderName,
    long seed,
    Duration retention,
    double commitsPerSecond,
    double readsPerSecond,
    @Nullable S3Config importStore,
    @Nullable String python) {
  private static final String NAME_PATTERN = "[a-z][a-z0-9_]{0,30}";

  public RecorderConfig {
    for (String name : List.of(runName, recorderName)) {
      checkArgument(name.matches(NAME_PATTERN), "name '%s' must match %s", name, NAME_PATTERN);
    }
    checkArgument(commitsPerSecond > 0, "commit rate %s must be positive", commitsPerSecond);
    checkArgument(readsPerSecond > 0, "read rate %s must be positive", readsPerSecond);
  }
}
