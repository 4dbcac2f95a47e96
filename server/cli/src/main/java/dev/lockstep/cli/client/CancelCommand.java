package dev.lockstep.cli.client;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Cancels a running statement. */
@Command(name = "cancel", description = "Cancel a running statement.")
public final class CancelCommand extends ClientCommand {
  @Parameters(paramLabel = "ID", description = "An id from 'lockstep queries'.")
  private String id = "";

  @Override
  void runCommand(ApiClient client) {
    client.delete("/v1/queries/" + ApiClient.encodeSegment(id));
  }
}
