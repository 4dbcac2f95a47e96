package dev.lockstep.cli.client;

import picocli.CommandLine.Command;

/** Lists datasets. */
@Command(name = "datasets", description = "List the datasets with their query load and nodes.")
public final class DatasetsCommand extends ClientCommand {
  @Override
  void runCommand(ApiClient client) {
    printObjects(client.get("/v1/datasets").path("datasets"));
  }
}
