package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.client.http.ClusterHttpClient;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A command that runs a long task on a node, and prints its progress. */
abstract class TaskCommand extends ClientCommand {
  private static final int MAX_ATTEMPT_COUNT = 100;

  final ObjectNode runTask(ApiClient client, String path) throws IOException {
    return runTask(client, path, ApiClient.JSON.createObjectNode());
  }

  final ObjectNode runTask(ApiClient client, String path, JsonNode request) throws IOException {
    return runTask(client, _ -> path, request);
  }

  /**
   * Returns the task's result. If its node stops, another one continues it: every task is
   * idempotent.
   *
   * @param paths returns the path for the last progress, which is empty at first
   */
  final ObjectNode runTask(ApiClient client, Function<JsonNode, String> paths, JsonNode request)
      throws IOException {
    ObjectNode progress = ApiClient.JSON.createObjectNode();
    for (int failureCount = 1; ; failureCount++) {
      JsonNode previous = progress.deepCopy();
      ObjectNode result =
          readResult(client.openStream("POST", paths.apply(progress), request), progress);
      if (result != null) {
        return result;
      }
      if (failureCount == MAX_ATTEMPT_COUNT || progress.equals(previous)) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE, "the node stopped before the task finished");
      }
      printProgress("the node stopped; resuming");
    }
  }

  /** Returns null if {@code response} ends early. It keeps the last line in {@code progress}. */
  private @Nullable ObjectNode readResult(InputStream response, ObjectNode progress) {
    try (response;
        MappingIterator<JsonNode> lines =
            ApiClient.JSON.readerFor(JsonNode.class).readValues(response)) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        if (line.get("result") instanceof ObjectNode result) {
          return result;
        }
        if (line.has("error")) {
          throw ClusterHttpClient.parseError(line.path("error"));
        }
        progress.setAll(line.withObjectProperty("progress"));
        printProgress(
            progress
                .propertyStream()
                .filter(field -> field.getValue().isValueNode())
                .map(field -> field.getKey() + "=" + field.getValue().asText())
                .collect(Collectors.joining(" ")));
      }
      return null;
    } catch (IOException _) {
      return null;
    }
  }

  /** Prints a verification's report, and throws if it has a problem. */
  final void printVerification(ObjectNode report) {
    report.remove(List.of("remaining_pack_count", "cursor"));
    report.remove("problems").forEach(problem -> printProgress(problem.asText()));
    printObject(report);
    long problemCount = report.required("problem_count").asLong();
    if (problemCount > 0) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED, "%d references are missing or corrupt".formatted(problemCount));
    }
  }
}
