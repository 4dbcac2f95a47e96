package dev.lockstep.benchmark.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.lockstep.benchmark.report.Measurements;
import dev.lockstep.benchmark.report.ResultFile;
import dev.lockstep.cli.LockstepCommand;
import dev.lockstep.cli.cluster.ClusterOptions;
import dev.lockstep.cli.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BenchCommandTest {
  private final StringWriter output = new StringWriter();

  @Test
  void writesReportThatMergeReadsBack(@TempDir Path directory) throws IOException {
    Path json = directory.resolve("result.json");
    Path csv = directory.resolve("series.csv");

    int exitCode =
        execute(
            "bench --limit --scale 0.02 --history-rows 1000 --warm-up 0s --duration 2s --json",
            json.toString(),
            "--csv",
            csv.toString());

    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(output.toString()).contains("2 datasets, 40 tables, 4 writers", "PASSED");
    assertThat(Files.readString(csv))
        .startsWith("elapsed_s,series,value\n")
        .contains("2.0,failures,0.000");
    output.getBuffer().setLength(0);
    assertThat(execute("bench merge", json.toString())).isZero();
    assertThat(output.toString()).containsPattern("commit +4 +2.0");
  }

  /**
   * A short soak, in which the long query outlasts several retention periods. Its cluster then
   * serves the other protocols.
   */
  @Test
  void readsStayRightWhileCleanupDeletesObjects(@TempDir Path directory) throws Exception {
    Path clusterDirectory = directory.resolve("cluster");
    Path json = directory.resolve("result.json");
    LocalCluster cluster =
        LocalCluster.start(
            clusterDirectory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(2, 1, 1)
                .withRetention(Duration.ofSeconds(10))
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
    int exitCode;
    try {
      exitCode =
          execute(
              "bench --datasets 2 --tables 16 --writers 4 --commit-interval 1s --rows-per-commit 100 --query-rate 10 --history-rows 20000 --history-days 2"
                  + " --warm-up 0s --duration 50s --dataset-prefix soak --pin-at 30s --pin-read-at 37s --dir",
              clusterDirectory.toString(),
              "--json",
              json.toString());
      for (String protocol : List.of("arrow", "postgresql")) {
        checkDashboards(clusterDirectory, protocol);
      }
      checkFlood(clusterDirectory);
    } finally {
      cluster.stopAll();
    }

    assertThat(exitCode).as(output.toString()).isZero();
    Measurements measurements = ResultFile.readResult(json).measurements();
    assertThat(measurements.getRequestCount("long_query")).isEqualTo(1);
    assertThat(measurements.getRequestCount("pinned_read")).isEqualTo(1);
    assertThat(measurements.getCount("lockstep_deleted_objects_total")).isPositive();
  }

  @Test
  void readsTablesBackAfterSequencerIsKilled(@TempDir Path directory) {
    int exitCode =
        execute(
            "bench commits --datasets 2 --tables 16 --writers 8 --warm-up 1s --duration 4s --faults 1s=kill_sequencer"
                + " --members 2 --member-query-rate 20"
                + " --ingest-nodes 1 --maintenance-nodes 0 --node-option disable=warm_up --dir",
            directory.toString());

    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(output.toString())
        .containsPattern("KILL_SEQUENCER \\[node-[01]]")
        .containsPattern("commit +16 ")
        .containsPattern("worst_dataset_goodput_percent +100.00")
        .contains("cores{ingest}", "PASSED");
    assertThat(directory.resolve("logs/members.log")).content().contains("connected to witness");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      bench | give either --dir or --url
      bench --limit --faults kill_node | --faults needs --dir
      bench commits --dir unused --faults 1500ms=recover | must be multiples of --sample-interval
      bench commits | give either --dir or --url
      bench commits --members 2 | --faults and --members need --dir
      bench commits --dir unused --commit-url unused | need --url
      bench --limit --shard 1 | is not of the form I/N
      bench --limit --shard 1/2 | needs --start-at
      bench --limit --writers 10 | each dataset needs a writer
      bench --limit --overlap-fraction 2 | must be between 0 and 1
      """)
  void namesInvalidOption(String command, String expectedMessage) {
    assertThat(execute(command)).isNotZero();
    assertThat(output.toString()).contains(expectedMessage);
  }

  private void checkDashboards(Path clusterDirectory, String protocol) {
    int exitCode =
        execute(
            "bench --workload dashboards --datasets 2 --tables 16 --writers 2 --rows-per-commit 100"
                + " --query-rate 20 --history-rows 2000 --history-days 2 --warm-up 0s --duration 2s"
                + " --long-query 0s",
            "--dir=" + clusterDirectory,
            "--protocol=" + protocol);
    assertThat(exitCode).as(output.toString()).isZero();
  }

  private void checkFlood(Path clusterDirectory) {
    String command =
        "bench flood 100:1s max:2s 2x:1s --datasets 2 --tables 16 --writers 4 --start-at "
            + Instant.now();

    assertThat(execute(command, "--dir=" + clusterDirectory, "--dataset-prefix=soak"))
        .as(output.toString())
        .isZero();
    assertThat(output.toString()).containsPattern("load=max answers_per_s=[1-9].*\\nload=2x ");
    assertThat(
            execute(
                command.replace("100:1s max:2s 2x", "20"),
                "--dir=" + clusterDirectory,
                "--dataset-prefix=absent"))
        .isEqualTo(3);
  }

  private int execute(String command, String... otherArguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return LockstepCommand.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(
            Stream.concat(Splitter.on(' ').splitToStream(command), Stream.of(otherArguments))
                .toArray(String[]::new));
  }

  @Test
  void checksEveryVolumePhaseAgainstItsModel(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(
            directory,
            ClusterOptions.DEFAULTS
                .withProcessCounts(1, 1, 1)
                .withRetention(Duration.ofSeconds(10))
                .withNodeOptions(Map.of("disable", "warm_up"))
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1", "-Xms256m", "-Xmx1g")));
    String command = "bench volume %s --days 1 --vehicles %d --samples 1 --forms .* --dir";
    try {
      for (String phase : List.of("load", "cold", "repeat", "scan")) {
        assertThat(execute(command.formatted(phase, 500), directory.toString()))
            .as(output.toString())
            .isZero();
      }
      assertThat(output.toString())
          .containsPattern("join +.* java")
          .containsPattern("join/duckdb +.* duckdb");
      assertThat(execute(command.formatted("scan", 525), directory.toString()))
          .as("another model")
          .isOne();
    } finally {
      cluster.stopAll();
    }
  }
}
