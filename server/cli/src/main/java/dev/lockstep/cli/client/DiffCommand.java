package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Compares two versions. */
@Command(name = "diff", description = "List the tables that differ between two versions.")
public final class DiffCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "FROM", description = "The older version.")
  private long fromVersion;

  @Parameters(index = "1", arity = "0..1", paramLabel = "TO", description = "Default: the latest.")
  private @Nullable Long toVersion;

  @Option(names = "--table", paramLabel = "TABLE", description = "List the rows of this table.")
  private @Nullable String table;

  @Option(
      names = {"-n", "--limit"},
      paramLabel = "N",
      description = "The number of added, and of removed, rows. Default: 100.")
  private @Nullable Integer limit;

  @Override
  void runCommand(ApiClient client) {
    ObjectNode parameters =
        ApiClient.JSON
            .createObjectNode()
            .put("from_version", fromVersion)
            .put("to_version", toVersion)
            .put("table", table)
            .put("limit", limit);
    JsonNode diff = client.get(ApiClient.appendQuery("/v1/diff", parameters));
    if (diff.has("rows")) {
      printRows(diff.path("rows"));
    } else {
      printObjects(diff.path("tables"));
    }
  }

  private void printRows(JsonNode diff) {
    List<String> names = new ArrayList<>(List.of("change"));
    diff.path("columns").forEach(name -> names.add(name.asText()));
    List<List<JsonNode>> rows = new ArrayList<>();
    for (String change : List.of("removed", "added")) {
      for (JsonNode row : diff.path(change)) {
        rows.add(Stream.concat(Stream.of(TextNode.valueOf(change)), row.valueStream()).toList());
      }
    }
    printTable(new ResultTable(names, rows));
    if (diff.path("truncated").asBoolean()) {
      printProgress("More rows differ; raise --limit.");
    }
  }
}
