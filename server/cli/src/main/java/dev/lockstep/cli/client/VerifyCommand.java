package dev.lockstep.cli.client;

import java.io.IOException;
import picocli.CommandLine.Command;

/** Checks the stored objects. */
@Command(
    name = "verify",
    description =
        "Check that every object that a retained version references exists and is intact.")
public final class VerifyCommand extends TaskCommand {
  @Override
  void runCommand(ApiClient client) throws IOException {
    printVerification(runTask(client, "/v1/verify"));
  }
}
