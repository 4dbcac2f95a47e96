package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Imports Parquet files by reference. */
@Command(
    name = "import",
    description = "Add Parquet files in the object store to a table, in place where possible.")
public final class ImportCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table, as dataset.table.")
  private String table = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "URI",
      description = "s3://bucket/key, or s3://bucket/directory/")
  private List<String> uris = List.of();

  @Option(
      names = "--input-option",
      paramLabel = "NAME=VALUE",
      description = "How to read the paths, such as partition_time_zone=UTC.")
  private Map<String, String> inputOptions = new HashMap<>();

  @Mixin private final CommitOptions commit = new CommitOptions();

  @Override
  void runCommand(ApiClient client) {
    ObjectNode request = commit.createRequest();
    ObjectNode operation =
        request.putArray("operations").addObject().put("op", "import").put("table", table);
    uris.forEach(operation.putArray("uris")::add);
    inputOptions.forEach((name, value) -> operation.withObjectProperty("options").put(name, value));
    printCommit(commit.sendRequest(client, request));
  }
}
