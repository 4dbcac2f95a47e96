package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import picocli.CommandLine.Command;

/** Lists running statements. */
@Command(name = "queries", description = "List the running statements of all nodes.")
public final class QueriesCommand extends ClientCommand {
  @Override
  void runCommand(ApiClient client) {
    JsonNode response = client.get("/v1/queries");
    printObjects(response.path("queries"));
    for (JsonNode node : response.path("unreachable_nodes")) {
      printProgress(
          "Node %s did not answer, so its statements are missing.".formatted(node.asText()));
    }
  }
}
