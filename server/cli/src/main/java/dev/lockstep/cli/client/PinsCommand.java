package dev.lockstep.cli.client;

import picocli.CommandLine.Command;

/** Lists retained versions. */
@Command(
    name = "pins",
    description = "List the versions that pins, tags and the retention period keep.")
public final class PinsCommand extends ClientCommand {
  @Override
  void runCommand(ApiClient client) {
    printObjects(client.get("/v1/pins").path("ranges"));
  }
}
