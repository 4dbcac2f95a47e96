package dev.lockstep.benchmark.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.report.ResultFile;
import dev.lockstep.cli.LockstepCommand;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollupsWorkloadTest {
  @Test
  void checksAnswersOfViewsUnderRowPoliciesOnEveryProtocol(@TempDir Path directory)
      throws Exception {
    Path json = directory.resolve("result.json");
    String clusterOption = "--dir=" + directory.resolve("cluster");
    LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withNodeOptions(Map.of("disable", "warm_up"))
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
    try {
      for (String protocol : List.of("json", "arrow", "postgresql")) {
        var _ =
            runCommand(
                "bench --workload rollups --datasets 1 --tables 8 --writers 2 --tenants-per-writer 4"
                    + " --commit-interval 200ms --delete-fraction 0.1 --query-rate 50 --history-rows 50000"
                    + " --history-days 10 --preload-window 10s --warm-up 0s --duration 3s --long-query 0s",
                clusterOption,
                "--protocol=" + protocol,
                "--json=" + json);

        Measurements measurements = ResultFile.readResult(json).measurements();
        assertThat(
                List.of(
                    "panel",
                    "reconcile",
                    "fleet_report",
                    "tenant_report",
                    "depot_report",
                    "positions"))
            .allMatch(name -> measurements.getRequestCount("query." + name) > 0);
      }
      assertThat(
              runCommand(
                  "sql --format csv",
                  clusterOption,
                  "SELECT count(*) AS n FROM information_schema.materialized_views"))
          .isEqualToIgnoringWhitespace("n 12");
      assertThat(runCommand("token list", clusterOption)).doesNotContain("bench-");
    } finally {
      cluster.stopAll();
    }
  }

  private static String runCommand(String command, String... otherArguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        LockstepCommand.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(
                Stream.concat(Splitter.on(' ').splitToStream(command), Stream.of(otherArguments))
                    .toArray(String[]::new));
    assertThat(exitCode).as(output.toString()).isZero();
    return output.toString();
  }
}
