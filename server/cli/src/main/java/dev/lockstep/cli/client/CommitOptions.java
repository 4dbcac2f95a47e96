package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.primitives.Longs;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of every command that commits. */
final class CommitOptions {
  private static final String LATEST = "latest";

  @Option(
      names = "--key",
      paramLabel = "KEY",
      converter = KeyConverter.class,
      description = "The idempotency key. Rerunning with the same key commits at most once.")
  private @Nullable String key;

  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      description = "The message that the log shows.")
  private @Nullable String message;

  @Option(
      names = "--base-version",
      paramLabel = "N|latest",
      converter = BaseVersionConverter.class,
      description =
          "The version that you read: refuse the commit if a later one changed the same rows."
              + " With 'latest', the last writer wins.")
  private @Nullable JsonNode baseVersion;

  @Option(names = "--branch", paramLabel = "NAME", description = "Read and change this branch.")
  private @Nullable String branch;

  /** An HTTP header would alter other characters, and so map different keys to one. */
  static final class KeyConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
      if (!text.matches("[!-~]([ -~]*[!-~])?")) {
        throw new TypeConversionException(
            "'%s' must be printable ASCII, without a space at either end".formatted(text));
      }
      return text;
    }
  }

  static final class BaseVersionConverter implements ITypeConverter<JsonNode> {
    @Override
    public JsonNode convert(String text) {
      Long version = Longs.tryParse(text);
      if (version == null && !text.equals(LATEST)) {
        throw new TypeConversionException("'%s' is neither a version nor latest".formatted(text));
      }
      return version == null ? TextNode.valueOf(LATEST) : LongNode.valueOf(version);
    }
  }

  boolean hasAnyOption() {
    return key != null || message != null || baseVersion != null;
  }

  boolean hasBaseVersion() {
    return baseVersion != null;
  }

  ObjectNode addBranch(ObjectNode request) {
    return branch == null ? request : request.put("branch", branch);
  }

  /** Returns a commit request with no operations yet. */
  ObjectNode createRequest() {
    ObjectNode request = addBranch(ApiClient.JSON.createObjectNode()).put("message", message);
    return baseVersion == null
        ? request.put("base_version", LATEST)
        : request.set("base_version", baseVersion);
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
