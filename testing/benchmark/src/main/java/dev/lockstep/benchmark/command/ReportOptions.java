package dev.lockstep.benchmark.command;

import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.model.Findings;
import dev.lockstep.benchmark.report.BenchResult;
import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.report.ResultFile;
import dev.lockstep.benchmark.report.Sample;
import dev.lockstep.benchmark.run.BenchRun;
import dev.lockstep.benchmark.run.RetentionChecks;
import dev.lockstep.benchmark.run.RunSettings;
import dev.lockstep.benchmark.targets.Probe;
import dev.lockstep.benchmark.targets.Target;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * Where a benchmark reports: progress to standard error, the result to standard output, and files.
 */
public final class ReportOptions {
  /** Actions on the target during a run. */
  interface Hooks {
    default void runBeforeWarmUp() {}

    default void runBeforeAudit() {}

    /** Called at the start of each measured sample interval. Returns a line of progress. */
    default Optional<String> runBeforeInterval() {
      return Optional.empty();
    }
  }

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec command;

  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Write the result, with its histograms, to this file.")
  private @Nullable Path jsonFile;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "Write the time series to this file during the run.")
  private @Nullable Path csvFile;

  @Option(
      names = "--intervals",
      description = "Also print the latencies of each 10 s, by scheduled time.")
  private boolean printsIntervals;

  /** Runs the benchmark, reports it, and returns the exit code. */
  public int runBench(
      RunSettings settings, Target target, List<Probe> probes, RetentionChecks checks)
      throws IOException {
    return runBench(settings, target, probes, checks, new Hooks() {});
  }

  int runBench(
      RunSettings settings, Target target, List<Probe> probes, RetentionChecks checks, Hooks hooks)
      throws IOException {
    // An unwritable file must fail before the run, not after it.
    if (jsonFile != null) {
      Files.writeString(jsonFile, "");
    }
    if (csvFile != null) {
      Files.writeString(csvFile, Sample.CSV_HEADER);
    }
    PrintWriter progress = requireNonNull(command).commandLine().getErr();
    progress.println(settings.describe());
    BenchRun.Listener listener =
        new BenchRun.Listener() {
          @Override
          public void onPhase(String description) {
            progress.println(description);
          }

          @Override
          public void onSample(Sample sample, Findings findings) {
            progress.println(formatProgress(settings, sample, findings));
            appendCsv(sample);
            if (sample.elapsedSeconds() >= 0) {
              hooks.runBeforeInterval().ifPresent(progress::println);
            }
            if (sample.elapsedSeconds() >= settings.duration().toNanos() / 1e9) {
              hooks.runBeforeAudit();
            }
          }

          @Override
          public void onPreloaded() {
            hooks.runBeforeWarmUp();
          }

          @Override
          public void onViolation(String message) {
            progress.println("VIOLATION: " + message);
          }
        };
    return reportResult(new BenchRun(settings, target, listener).execute(probes, checks));
  }

  int reportResult(BenchResult result) throws IOException {
    PrintWriter output = requireNonNull(command).commandLine().getOut();
    if (printsIntervals) {
      output.println(result.formatIntervals());
    }
    output.println(result.formatText());
    if (jsonFile != null) {
      ResultFile.writeResult(result, jsonFile);
    }
    return result.getExitCode();
  }

  private void appendCsv(Sample sample) {
    try {
      if (csvFile != null) {
        Files.writeString(csvFile, sample.formatCsv(), StandardOpenOption.APPEND);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatProgress(RunSettings settings, Sample sample, Findings findings) {
    Measurements measurements = sample.measurements();
    String latencies =
        (settings.queriesPerSecond() > 0
                ? Stream.of(Measurements.QUERY, Measurements.COMMIT)
                : Stream.of(Measurements.COMMIT))
            .map(
                series ->
                    "%s %6.1f/s p50 %7.2f p99 %7.2f gap %5.0f ms"
                        .formatted(
                            series,
                            measurements.getRequestCount(series) / sample.lengthSeconds(),
                            measurements.getPercentileMs(series, 50),
                            measurements.getPercentileMs(series, 99),
                            measurements.getPercentileMs(series + Measurements.GAP, 100)))
            .collect(Collectors.joining(" | "));
    if (settings.queriesPerSecond() == 0) {
      latencies +=
          " | acknowledged %6.1f/s | hottest dataset %6.1f/s"
              .formatted(
                  measurements.getCount(Measurements.ACKNOWLEDGED_COMMITS) / sample.lengthSeconds(),
                  measurements.getRequestCount(Measurements.COMMIT + Measurements.HOTTEST_DATASET)
                      / sample.lengthSeconds());
    }
    long refusalCount = measurements.getRequestCount(Measurements.REFUSAL);
    if (refusalCount > 0) {
      latencies +=
          " | refusal %6.1f/s p99 %7.2f ms"
              .formatted(
                  refusalCount / sample.lengthSeconds(),
                  measurements.getPercentileMs(Measurements.REFUSAL, 99));
    }
    return "%6.0f s | %s | failures %.0f | violations %d"
        .formatted(
            sample.elapsedSeconds(),
            latencies,
            measurements.getCount(Measurements.FAILURES),
            findings.getViolationCount());
  }
}
