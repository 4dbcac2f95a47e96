package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Restores tables. */
@Command(
    name = "restore",
    description = "Restore tables, dropped ones too, to an earlier version as one new commit.")
public final class RestoreCommand extends ClientCommand {
  @Parameters(arity = "1..*", paramLabel = "TABLE", description = "Tables, as dataset.table.")
  private List<String> tables = List.of();

  @Option(
      names = "--ttl",
      paramLabel = "keep|drop",
      description =
          "Required for a table with a TTL. Keeping it can expire the restored rows again.")
  private @Nullable String ttl;

  @Mixin private final SelectorOptions selector = new SelectorOptions();
  @Mixin private final CommitOptions commit = new CommitOptions();

  @Override
  void runCommand(ApiClient client) {
    if (!selector.isGiven()) {
      throw createUsageError(
          "Name the version with --at-version, --at-tag, --at-pin or --at-timestamp.");
    }
    ObjectNode request = commit.createRequest();
    ArrayNode operations = request.putArray("operations");
    for (String table : tables) {
      operations.add(selector.toJson().put("op", "restore").put("table", table).put("ttl", ttl));
    }
    printCommit(commit.sendRequest(client, request));
  }
}
