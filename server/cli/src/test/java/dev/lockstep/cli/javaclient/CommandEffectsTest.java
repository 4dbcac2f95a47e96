package dev.lockstep.cli.javaclient;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.cli.CommandResult;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs client commands, directly or through a proxy that loses the response to a change. */
class CommandEffectsTest extends JavaClientTestBase {
  @TempDir Path directory;

  @Test
  void tagDeleteKeepsTheTagThatAnotherClientCreatedAfterIt() throws IOException {
    Runnable createTag =
        () -> CommandResult.runSuccessfully(getClusterDirectory(), "tag", "create", "nightly");
    createTag.run();

    runWithLostResponse(createTag, "tag", "delete", "nightly");

    assertThat(CommandResult.runSuccessfully(getClusterDirectory(), "tag", "list"))
        .contains("nightly");
  }

  @Test
  void tokenCreateIssuesOneTokenAfterALostResponse() throws IOException {
    runWithLostResponse(() -> {}, "token", "create", "grafana");

    assertThat(CommandResult.runSuccessfully(getClusterDirectory(), "token", "list"))
        .containsOnlyOnce("grafana");
  }

  @Test
  void retentionSetKeepsThePeriodThatAnotherClientSetAfterIt() throws IOException {
    runWithLostResponse(
        () -> CommandResult.runSuccessfully(getClusterDirectory(), "retention", "set", "2h"),
        "retention",
        "set",
        "3h");

    assertThat(CommandResult.runSuccessfully(getClusterDirectory(), "retention", "show"))
        .contains("7200000");
  }

  @Test
  void backupUnscheduleIsSentOnce() throws IOException {
    runWithLostResponse(() -> {}, "backup", "unschedule");
  }

  @Test
  void commitRefusesAPartitionColumnThatTheTableLacks() throws IOException {
    String table = createTable("id BIGINT, region_name VARCHAR");
    Path partition = Files.createDirectory(directory.resolve("region=EU"));
    Files.writeString(partition.resolve("part-0.csv"), "id\n1\n");

    CommandResult result =
        CommandResult.runCommand(
            "commit", "--append", table, directory, "--dir", getClusterDirectory());

    assertThat(readRows(table)).isEmpty();
    assertThat(result.output()).contains("'region'");
  }

  private static Path getClusterDirectory() {
    return cluster.getLogFile("node-0").getParent().getParent();
  }

  /** Runs {@code concurrentAction} after the node has answered the command's first change. */
  private void runWithLostResponse(Runnable concurrentAction, String... arguments)
      throws IOException {
    AtomicBoolean hasDropped = new AtomicBoolean();
    FaultyProxy.Fault fault =
        (request, isResponse) -> {
          boolean drops = isResponse && !request.startsWith("GET") && !hasDropped.getAndSet(true);
          if (drops) {
            concurrentAction.run();
          }
          return drops;
        };
    try (FaultyProxy proxy = new FaultyProxy(config.urls().getFirst(), fault)) {
      String description = Files.readString(getClusterDirectory().resolve("cluster.json"));
      for (URI url : config.urls()) {
        description = description.replace("\"" + url + "\"", "\"" + proxy.getUrl() + "\"");
      }
      Files.writeString(directory.resolve("cluster.json"), description);
      CommandResult result =
          CommandResult.runCommand(
              Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory)).toArray());
      assertThat(result.output()).contains("OUTCOME_UNKNOWN");
    }
    checkState(hasDropped.get(), "the command sent no request through the proxy");
  }
}
