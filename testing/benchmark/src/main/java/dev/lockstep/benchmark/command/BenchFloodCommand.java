package dev.lockstep.benchmark.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.lockstep.benchmark.flood.FloodRun;
import dev.lockstep.benchmark.flood.Phase;
import dev.lockstep.benchmark.flood.PhaseResult;
import dev.lockstep.benchmark.flood.RequestEncoder;
import dev.lockstep.benchmark.run.RunSettings;
import dev.lockstep.cli.option.ConnectionOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lockstep bench flood}. */
@Command(
    name = "flood",
    sortOptions = false,
    abbreviateSynopsis = true,
    description =
        "Send one node the queries of a running benchmark at any rate, and check only status codes."
            + " Pass that benchmark's workload options, --dataset-prefix and --start-at."
            + " Exits with 3 if a response was neither an answer nor a refusal.")
final class BenchFloodCommand implements Callable<Integer> {
  private static final int EXIT_FAILED_REQUESTS = 3;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();
  @Mixin private final RunOptions run = new RunOptions();

  @Spec private @Nullable CommandSpec command;

  @Option(names = "--pid", description = "The node's process, whose CPU time is reported.")
  private @Nullable Long nodePid;

  @Parameters(
      arity = "1..*",
      paramLabel = "LOAD:SECONDSs",
      description =
          "The phases. LOAD is queries per second, max for 64 clients that wait for their answers,"
              + " or a multiple of their throughput, such as 5x.")
  private List<String> phases = List.of();

  @Override
  public Integer call() throws IOException {
    RunSettings settings = run.createSettings();
    Instant startTime = settings.startTime();
    checkArgument(startTime != null, "--start-at must be the time at which the ingest started");
    URI url = connection.getUrls().getFirst();
    Optional<ProcessHandle> node = Optional.ofNullable(nodePid).flatMap(ProcessHandle::of);
    List<PhaseResult> results =
        FloodRun.runPhases(
            phases.stream().map(Phase::parse).toList(),
            new InetSocketAddress(requireNonNull(url.getHost()), url.getPort()),
            new RequestEncoder(settings.workload(), url, connection.getToken()),
            Duration.between(startTime, Instant.now()),
            () -> node.flatMap(handle -> handle.info().totalCpuDuration()).orElse(Duration.ZERO));
    PrintWriter output = requireNonNull(command).commandLine().getOut();
    results.forEach(result -> output.println(result.formatSummary()));
    return results.stream().anyMatch(result -> result.getFailureCount() > 0)
        ? EXIT_FAILED_REQUESTS
        : 0;
  }
}
