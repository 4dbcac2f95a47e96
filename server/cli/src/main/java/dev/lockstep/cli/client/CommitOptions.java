package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that commits. */
final class CommitOptions {
  private static final String LATEST = "latest";

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "The idempotency key. Rerunning with the same key commits at most once.")
  private @Nullable String key;

  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      description = "The message that the log shows.")
  private @Nullable String message;

  @Option(
      names = "--base-version",
      paramLabel = "N",
      description = "Refuse the commit if a later version changed the same rows.")
  private @Nullable Long baseVersion;

  /** Returns a commit request with no operations yet. */
  ObjectNode createRequest() {
    ObjectNode request = ApiClient.JSON.createObjectNode().put("message", message);
    return baseVersion == null
        ? request.put("base_version", LATEST)
        : request.put("base_version", baseVersion);
  }

  String getKey() {
    if (key == null) {
      key = UUID.randomUUID().toString();
    }
    return key;
  }

  /** Commits {@code request} and returns the response. */
  JsonNode sendRequest(ApiClient client, ObjectNode request) {
    return client.sendCommit(
        getKey(), "application/json", BodyPublishers.ofString(request.toString()));
  }
}
