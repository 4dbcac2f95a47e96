package dev.lockstep.benchmark.command;

import static com.google.common.base.Preconditions.checkArgument;

import dev.lockstep.benchmark.volume.EventHistory;
import dev.lockstep.benchmark.volume.VolumeRun;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lockstep bench volume}. */
@Command(
    name = "volume",
    showDefaultValues = true,
    description =
        "Load a history that is far larger than the caches, or time queries on it. Exits with 1 if an answer is wrong.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class BenchVolumeCommand implements Callable<Integer> {
  enum Phase {
    LOAD,
    COLD,
    REPEAT,
    SCAN,
    INTERFERE
  }

  @Spec private CommandSpec command;

  @Parameters(
      paramLabel = "PHASE",
      description =
          "load, cold, repeat, scan, or interfere, which scans until standard input closes.")
  private Phase phase;

  @Option(names = "--dir", required = true, description = "A local cluster with one node.")
  private Path directory;

  @Option(names = "--days", description = "The length of the history, which has six commits a day.")
  private int dayCount = 288;

  @Option(names = "--vehicles", description = "Each has 72 events a day.")
  private int vehicleCount = 50_000;

  @Option(
      names = "--forms",
      description =
          "A regular expression for the names of the query forms. NAME/pg uses the PostgreSQL port, and NAME/duckdb the DuckDB executor.")
  private Pattern formPattern = Pattern.compile("[^/]*");

  @Option(names = "--samples", description = "Queries of each form (default: 100, or 3 scans).")
  private @Nullable Integer sampleCount;

  @Option(names = "--seed", description = "Determines the tenants and periods of the queries.")
  private long seed = 1;

  @Override
  public Integer call() throws InterruptedException {
    int count = Objects.requireNonNullElse(sampleCount, phase == Phase.SCAN ? 3 : 100);
    checkArgument(count > 0, "--samples=%s is not positive", count);
    try (VolumeRun run =
        new VolumeRun(
            directory,
            new EventHistory(dayCount, vehicleCount),
            formPattern,
            seed,
            command.commandLine().getOut())) {
      switch (phase) {
        case LOAD -> run.loadHistory();
        case COLD -> run.measureColdQueries(count);
        case REPEAT -> run.measureRepeatedQueries(count);
        case SCAN -> run.measureScans(count);
        case INTERFERE ->
            run.runInterference(
                CompletableFuture.runAsync(
                    BenchVolumeCommand::awaitEndOfInput, Futures.VIRTUAL_THREADS));
      }
    }
    return CommandLine.ExitCode.OK;
  }

  private static void awaitEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
