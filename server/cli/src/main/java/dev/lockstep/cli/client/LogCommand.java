package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.transaction.history.CommitLog;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lists commits. */
@Command(name = "log", description = "List commits, newest first.")
public final class LogCommand extends ClientCommand {
  @Option(names = "--table", paramLabel = "TABLE", description = "Only commits to this table.")
  private @Nullable String table;

  @Option(names = "--max-version", paramLabel = "N", description = "Start at this version.")
  private @Nullable Long maxVersion;

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "N",
      description = "The number of commits. Default: ${DEFAULT-VALUE}.")
  private int limit = 20;

  @Override
  void runCommand(ApiClient client) {
    ArrayNode commits = ApiClient.JSON.createArrayNode();
    ObjectNode parameters =
        ApiClient.JSON.createObjectNode().put("table", table).put("max_version", maxVersion);
    while (commits.size() < limit) {
      parameters.put("limit", Math.min(limit - commits.size(), CommitLog.MAX_PAGE_SIZE));
      JsonNode page = client.get(ApiClient.appendQuery("/v1/log", parameters));
      page.path("commits").forEach(commits::add);
      if (!page.has("next_max_version")) {
        break;
      }
      parameters.set("max_version", page.get("next_max_version"));
    }
    printObjects(commits);
  }
}
