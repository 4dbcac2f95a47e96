package dev.lockstep.benchmark.command;

import dev.lockstep.benchmark.report.BenchResult;
import dev.lockstep.benchmark.report.ResultFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lockstep bench merge}. */
@Command(name = "merge", description = "Combine the --json results of all shards of a run.")
final class BenchMergeCommand implements Callable<Integer> {
  @Mixin private final ReportOptions report = new ReportOptions();

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "One result per shard.")
  private List<Path> files = List.of();

  @Override
  public Integer call() throws IOException {
    List<BenchResult> shards = new ArrayList<>();
    for (Path file : files) {
      shards.add(ResultFile.readResult(file));
    }
    return report.reportResult(BenchResult.merge(shards));
  }
}
