package dev.lockstep.differential;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import dev.lockstep.differential.check.Counter;
import dev.lockstep.differential.check.DifferentialRun;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/test-differential}. */
@Command(
    name = "test-differential",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Compares a running local cluster with plain DuckDB. Exits with 1 if they differ.")
public final class DifferentialMain implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The cluster's directory.")
  private @Nullable Path clusterDirectory;

  @Option(
      names = "--first-seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "The seed of the first history.")
  private long firstSeed;

  @Option(
      names = "--seed-count",
      paramLabel = "N",
      defaultValue = "1000000",
      description = "The maximum number of histories.")
  private long seedCount;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      defaultValue = "60",
      description = "No history starts after this time.")
  private long durationSeconds;

  @Option(
      names = "--threads",
      paramLabel = "N",
      defaultValue = "8",
      description = "Concurrent histories.")
  private int threadCount;

  @Option(
      names = "--minimize-seconds",
      paramLabel = "N",
      defaultValue = "30",
      description = "The time for minimizing each difference.")
  private long minimizeSeconds;

  @Option(
      names = "--vectors",
      description = "Wait for deletion vectors. Start the nodes with compacted-file-size=256KiB.")
  private boolean expectsVectors;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Print this help.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DifferentialMain()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    DifferentialRun.Summary summary =
        new DifferentialRun(
                firstSeed,
                seedCount,
                Duration.ofSeconds(durationSeconds),
                threadCount,
                Duration.ofSeconds(minimizeSeconds),
                expectsVectors)
            .runSeeds(requireNonNull(clusterDirectory), System.out::println);
    for (Counter counter : Counter.values()) {
      System.out.println(
          Ascii.toLowerCase(counter.name()) + ": " + summary.counters().count(counter));
    }
    System.out.println("failed_seeds: " + summary.failedSeeds());
    System.out.println("exceeded_counters: " + summary.listExceededCounters());
    return summary.failedSeeds().isEmpty() && summary.listExceededCounters().isEmpty() ? 0 : 1;
  }
}
