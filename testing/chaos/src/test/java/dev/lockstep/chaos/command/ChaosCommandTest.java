package dev.lockstep.chaos.command;

import static dev.lockstep.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChaosCommandTest {
  @TempDir Path directory;

  @Test
  void keepsEveryPromiseWhileProcessesDie() throws IOException {
    Path run = directory.resolve("run");
    CommandResult result =
        runCommand(
            "chaos",
            "--dir=" + run,
            "--no-namespaces",
            "--faults=every-role-kill",
            "--duration=5s",
            "--commit-rate=4",
            "--read-rate=8");

    assertThat(result.exitCode()).as(result.output()).isZero();
    assertThat(result.output())
        .contains("injecting every-role-kill", "keys committed")
        .containsPattern("VIEW_CONTENTS +ok")
        .containsPattern("ROW_POLICY +ok")
        .containsPattern("ROW_EXPIRY +ok")
        .containsPattern("STREAM_POSITION +ok")
        .containsPattern("CLONE_CONTENTS +ok")
        .containsPattern("BRANCH_CONTENTS +ok");

    // The same history fails once the cluster appears to have forgotten its outcomes.
    Path doctored = directory.resolve("doctored.jsonl");
    String history = Files.readString(run.resolve("history.jsonl"));
    Files.writeString(doctored, history.replace("\"state\":\"committed\"", "\"state\":\"absent\""));
    CommandResult check = runCommand("chaos", "check", doctored);

    assertThat(check.exitCode()).isEqualTo(1);
    assertThat(check.output()).containsPattern("DURABILITY +\\d+ VIOLATIONS");
  }

  @Test
  void rereadAppendsLookupsThatTheCheckerJudges() throws IOException {
    Path history = directory.resolve("r0.jsonl");
    Path cluster = directory.resolve("cluster");
    assertThat(runCommand("cluster", "up", "--dir", cluster).exitCode()).isZero();
    try {
      CommandResult recording =
          runCommand(
              "chaos",
              "record",
              "--dir",
              cluster,
              "--run=run",
              "--history",
              history,
              "--duration=2s",
              "--commit-rate=4",
              "--read-rate=4");
      assertThat(recording.exitCode()).as(recording.output()).isZero();
      int recordedLineCount = Files.readAllLines(history).size();

      assertThat(runCommand("chaos", "reread", "--dir", cluster, history).exitCode()).isZero();

      List<String> lines = Files.readAllLines(history);
      assertThat(lines.subList(recordedLineCount, lines.size()))
          .anyMatch(line -> line.contains("\"state\":\"committed\""))
          .anyMatch(line -> line.startsWith("{\"type\":\"Read\""));
      assertThat(runCommand("chaos", "check", history).output()).contains("\n0 violations");

      // The same lookups fail the check if only the second ones have lost the outcomes.
      lines
          .subList(recordedLineCount, lines.size())
          .replaceAll(line -> line.replace("\"state\":\"committed\"", "\"state\":\"absent\""));
      Files.write(history, lines);
      assertThat(runCommand("chaos", "check", history).output())
          .containsPattern("DURABILITY +\\d+ VIOLATIONS");
    } finally {
      runCommand("cluster", "down", "--dir", cluster);
    }
  }

  @Test
  void refusesExistingDirectory() {
    CommandResult result = runCommand("chaos", "--dir", directory);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).contains("already exists");
  }

  @Test
  void refusesPartitionsWithoutNamespaces() {
    Path run = directory.resolve("run");
    CommandResult result =
        runCommand("chaos", "--dir", run, "--no-namespaces", "--faults", "store-partition");

    assertThat(result.output()).contains("store-partition cannot run with --no-namespaces");
    assertThat(run).doesNotExist();
  }
}
