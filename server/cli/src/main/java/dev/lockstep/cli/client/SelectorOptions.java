package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a version. At most one may be given. */
final class SelectorOptions {
  @Option(names = "--at-version", paramLabel = "N", description = "Exactly this version.")
  private @Nullable Long version;

  @Option(names = "--at-tag", paramLabel = "NAME", description = "The version of this tag.")
  private @Nullable String tag;

  @Option(
      names = "--at-timestamp",
      paramLabel = "TIME",
      description = "The latest version at this ISO 8601 time.")
  private @Nullable String timestamp;

  @Option(names = "--at-pin", paramLabel = "ID", description = "The version of this pin.")
  private @Nullable String pin;

  /** Returns the selector fields of a request. The server treats a null field as absent. */
  ObjectNode toJson() {
    return ApiClient.JSON
        .createObjectNode()
        .put("version", version)
        .put("tag", tag)
        .put("timestamp", timestamp)
        .put("pin", pin);
  }

  boolean isGiven() {
    return !toJson().valueStream().allMatch(JsonNode::isNull);
  }
}
