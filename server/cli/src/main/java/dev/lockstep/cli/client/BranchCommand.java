package dev.lockstep.cli.client;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import picocli.CommandLine.Command;

/** Lists branches. */
@Command(
    name = "branch",
    description = {
      "List the branches, with their age, their changes, and whether each would conflict now.",
      "SQL has CREATE BRANCH, PUBLISH BRANCH and DROP BRANCH."
    })
public final class BranchCommand extends ClientCommand {
  @Override
  void runCommand(ApiClient client) {
    JsonNode branches = client.get("/v1/branches").path("branches");
    if (getFormat() == OutputFormat.JSON) {
      printObjects(branches);
      return;
    }
    ArrayNode rows = ApiClient.JSON.createArrayNode();
    for (JsonNode branch : branches) {
      long ageSeconds = branch.path("age_seconds").asLong();
      rows.addObject()
          .put("name", branch.path("name").asText())
          .put("base_version", branch.path("base_version").asLong())
          .put(
              "age",
              "%dh%02dm%02ds".formatted(ageSeconds / 3600, ageSeconds / 60 % 60, ageSeconds % 60))
          .put("expires_at", branch.path("expires_at").asText())
          .put("commits", branch.path("commit_count").asLong())
          .put(
              "changes",
              branch
                  .path("tables")
                  .valueStream()
                  .map(BranchCommand::describeChanges)
                  .collect(joining("; ")))
          .put("conflict", describeConflict(branch));
    }
    printObjects(rows);
  }

  private static String describeChanges(JsonNode table) {
    return "%s: %s rows written, %s deletes%s"
        .formatted(
            table.path("table").asText(),
            table.path("written_row_count"),
            table.path("delete_count"),
            table.path("changes_definition").asBoolean() ? ", DDL" : "");
  }

  private static String describeConflict(JsonNode branch) {
    if (branch.hasNonNull("conflict")) {
      return branch.path("conflict").asText();
    }
    long newRowCount = branch.path("new_row_count").asLong();
    return newRowCount == 0
        ? "none"
        : "none with KEEP NEW ROWS (%d new rows)".formatted(newRowCount);
  }
}
