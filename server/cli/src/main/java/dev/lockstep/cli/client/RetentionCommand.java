package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Manages the retention period of the warehouse. */
@Command(
    name = "retention",
    description = "Show or set how long a version stays readable after its last use.",
    subcommands = {RetentionCommand.ShowPeriod.class, RetentionCommand.SetPeriod.class})
public final class RetentionCommand {
  private static final String PATH = "/v1/retention";

  private RetentionCommand() {}

  /** Sets the period through the nodes of a local cluster, which use no TLS. */
  public static void setLocalPeriod(List<URI> urls, String token, Duration period) {
    try (ApiClient client = new ApiClient(urls, token, null, ClientCommand.DEFAULT_NODE_TIMEOUT)) {
      var _ = sendPeriod(client, period);
    }
  }

  private static JsonNode sendPeriod(ApiClient client, Duration period) {
    return client.sendOnce(
        "PUT",
        PATH,
        ApiClient.JSON.createObjectNode().put("period_ms", TimeUnit.MILLISECONDS.convert(period)),
        "retention show");
  }

  @Command(name = "show", description = "Show the retention period.")
  static final class ShowPeriod extends ClientCommand {
    @Override
    void runCommand(ApiClient client) {
      printObject(client.get(PATH));
    }
  }

  @Command(
      name = "set",
      description = "Set the retention period. A shorter one also shortens existing pins.")
  static final class SetPeriod extends ClientCommand {
    @Parameters(paramLabel = "DURATION", description = "The period, such as 1h or 30d.")
    private Duration period = Duration.ZERO;

    @Override
    void runCommand(ApiClient client) {
      printObject(sendPeriod(client, period));
    }
  }
}
