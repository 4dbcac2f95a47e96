package dev.lockstep.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.client.http.ClusterHttpClient;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.InputStream;
import java.util.stream.Collectors;

/** A command that runs a long task on a node, and prints its progress. */
abstract class TaskCommand extends ClientCommand {
  final ObjectNode runTask(ApiClient client, String path) throws IOException {
    return runTask(client, path, ApiClient.JSON.createObjectNode());
  }

  /** Returns the task's result. A stream that ends without one is a failure. */
  final ObjectNode runTask(ApiClient client, String path, JsonNode request) throws IOException {
    try (InputStream body = client.openStream("POST", path, request);
        MappingIterator<JsonNode> lines =
            ApiClient.JSON.readerFor(JsonNode.class).readValues(body)) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        if (line.get("result") instanceof ObjectNode result) {
          return result;
        }
        if (line.has("error")) {
          throw ClusterHttpClient.parseError(line.path("error"));
        }
        printProgress(
            line.path("progress")
                .propertyStream()
                .filter(field -> field.getValue().isNumber())
                .map(field -> field.getKey() + "=" + field.getValue())
                .collect(Collectors.joining(" ")));
      }
    }
    throw new LockstepException(ErrorCode.UNAVAILABLE, "the node stopped before the task finished");
  }

  /** Prints a verification's report, and throws if it has a problem. */
  final void printVerification(ObjectNode report) {
    report.remove("remaining_pack_count");
    report.remove("problems").forEach(problem -> printProgress(problem.asText()));
    printObject(report);
    long problemCount = report.required("problem_count").asLong();
    if (problemCount > 0) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED, "%d references are missing or corrupt".formatted(problemCount));
    }
  }
}
