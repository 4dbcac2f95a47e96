package dev.lockstep.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Checks the stored objects. */
@Command(
    name = "verify",
    description =
        "Check that every object that a retained version references exists and is intact.")
public final class VerifyCommand extends TaskCommand {
  @Option(
      names = "--resume",
      paramLabel = "CURSOR",
      description =
          "Skip the files that an interrupted run had checked when it printed this cursor.")
  private String resumedCursor = "";

  @Override
  void runCommand(ApiClient client) throws IOException {
    printVerification(runTask(client, this::formatPath, ApiClient.JSON.createObjectNode()));
  }

  private String formatPath(JsonNode progress) {
    String cursor = progress.path("cursor").asText(resumedCursor);
    return "/v1/verify" + (cursor.isEmpty() ? "" : "?resume=" + URLEncoder.encode(cursor, UTF_8));
  }
}
