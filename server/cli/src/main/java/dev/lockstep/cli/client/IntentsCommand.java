package dev.lockstep.cli.client;

import picocli.CommandLine.Command;

/** Lists open intents. */
@Command(name = "intents", description = "List the commits that are in progress.")
public final class IntentsCommand extends ClientCommand {
  @Override
  void runCommand(ApiClient client) {
    printObjects(client.get("/v1/intents").path("intents"));
  }
}
