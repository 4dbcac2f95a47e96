package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Imports Parquet files, or a snapshot of an Iceberg table, by reference. */
@Command(
    name = "import",
    description =
        "Add Parquet files in the object store to a table, or make it equal an Iceberg table. Files stay in place where possible.")
public final class ImportCommand extends TaskCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "The table, as dataset.table.")
  private String table = "";

  @Parameters(
      index = "1..*",
      arity = "0..*",
      paramLabel = "URI",
      description = "s3://bucket/key, or s3://bucket/directory/")
  private List<String> uris = List.of();

  @Option(
      names = "--input-option",
      paramLabel = "NAME=VALUE",
      description = "How to read the paths, such as partition_time_zone=UTC.")
  private Map<String, String> inputOptions = new HashMap<>();

  @Option(
      names = "--iceberg",
      paramLabel = "METADATA_FILE_URI",
      description =
          "Replace the table's columns and rows with the current snapshot of this metadata file. A rerun reads only the files that are missing.")
  private @Nullable String metadataUri;

  @Option(
      names = "--create",
      description = "With --iceberg: create the table if it does not exist.")
  private boolean mayCreate;

  @Mixin private final CommitOptions commit = new CommitOptions();

  @Override
  void runCommand(ApiClient client) throws IOException {
    if (metadataUri == null) {
      importFiles(client);
    } else {
      importSnapshot(client);
    }
  }

  private void importFiles(ApiClient client) {
    if (uris.isEmpty() || mayCreate) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          mayCreate ? "--create needs --iceberg" : "pass the URIs of files, or --iceberg");
    }
    ObjectNode request = commit.createRequest();
    ObjectNode operation =
        request.putArray("operations").addObject().put("op", "import").put("table", table);
    uris.forEach(operation.putArray("uris")::add);
    inputOptions.forEach((name, value) -> operation.withObjectProperty("options").put(name, value));
    printCommit(commit.sendRequest(client, request));
  }

  private void importSnapshot(ApiClient client) throws IOException {
    if (!uris.isEmpty() || !inputOptions.isEmpty() || commit.hasAnyOption()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "--iceberg takes no URI, --input-option, --key, --message or --base-version");
    }
    ObjectNode request =
        ApiClient.JSON
            .createObjectNode()
            .put("table", table)
            .put("iceberg", metadataUri)
            .put("create", mayCreate);
    ObjectNode result = runTask(client, "/v1/imports", request);
    if (result.hasNonNull("warning")) {
      printProgress("warning: " + result.get("warning").asText());
    }
    printObject(result.without("warning"));
  }
}
