package dev.lockstep.cli.client;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Lists tables. */
@Command(name = "tables", description = "List the tables with their stored rows, bytes and files.")
public final class TablesCommand extends ClientCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "DATASET",
      description = "Default: all readable datasets.")
  private @Nullable String dataset;

  @Override
  void runCommand(ApiClient client) {
    String query = dataset == null ? "" : "?dataset=" + ApiClient.encodeSegment(dataset);
    printObjects(client.get("/v1/tables" + query).path("tables"));
  }
}
