package dev.lockstep.cli.role;

import dev.lockstep.cli.option.ConfigFileOption;
import dev.lockstep.storeserver.StoreAdmin;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lockstep store-members}. */
@Command(
    name = "store-members",
    description =
        "List, add or remove members of the running bundled store. Give it the --config of any"
            + " member. A change waits until the objects have moved, and continues if interrupted.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class StoreMembersCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int POLLS_PER_REPORT = 40;

  @Spec private CommandSpec command;
  @Mixin final ConfigFileOption configFile = new ConfigFileOption();
  @Mixin final StoreOptions options = new StoreOptions();

  @Option(
      names = "--add",
      paramLabel = "URL",
      split = ",",
      description = "The advertised URL of a running store process with an empty data directory.")
  private List<URI> addedUrls = List.of();

  @Option(
      names = "--remove",
      paramLabel = "URL",
      split = ",",
      description = "A member, which may be down. If it runs, stop it only after the change.")
  private List<URI> removedUrls = List.of();

  @Override
  public Integer call() throws InterruptedException {
    try (StoreAdmin admin = new StoreAdmin(options.createConfig())) {
      boolean isChange = !addedUrls.isEmpty() || !removedUrls.isEmpty();
      if (isChange) {
        admin.changeMembers(addedUrls, removedUrls);
      }
      for (int pollCount = 1; ; pollCount++) {
        StoreAdmin.Summary summary = admin.fetchSummary();
        if (!isChange || summary.isSettled()) {
          printSummary(summary);
          return ExitCode.OK;
        }
        if (pollCount % POLLS_PER_REPORT == 0) {
          printSummary(summary);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private void printSummary(StoreAdmin.Summary summary) {
    PrintWriter output = command.commandLine().getOut();
    for (StoreAdmin.MemberSummary member : summary.members()) {
      output.printf(
          "%s%s: %s%s, ready in %d of %d shards%n",
          member.url(),
          member.zone().isEmpty() ? "" : " in " + member.zone(),
          member.isUp() ? "up" : "down",
          member.isLeaving() ? " and leaving" : "",
          member.readyShardCount(),
          member.shardCount());
    }
    if (!summary.isSettled()) {
      output.println("Shards are moving. A move waits while another of its replicas is down.");
    }
    output.flush();
  }
}
