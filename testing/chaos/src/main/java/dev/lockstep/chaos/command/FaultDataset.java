package dev.lockstep.chaos.command;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.common.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The dataset of one fault, and the node that gets its requests. Thread-safe. */
record FaultDataset(ClusterAdmin admin, URI node, String name) {
  /** Longer than a load waits for memory. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(6);

  static FaultDataset create(ClusterAdmin admin, RandomGenerator random)
      throws IOException, InterruptedException {
    FaultDataset dataset =
        new FaultDataset(
            admin, admin.pickNodeUrl(random), "input_" + Long.toHexString(random.nextLong()));
    dataset.commitSql("CREATE SCHEMA " + dataset.name);
    return dataset;
  }

  /** Returns the version of the commit, which must succeed. */
  @CanIgnoreReturnValue
  long commitSql(String sql) throws IOException, InterruptedException {
    return checkSuccess(sendSql(sql), sql).required("version").asLong();
  }

  JsonNode sendSql(String sql) throws IOException, InterruptedException {
    return sendRequest(
        createRequest(
            "POST", "/v1/commits", Map.of("operations", List.of(Map.of("op", "sql", "sql", sql)))));
  }

  /** Returns a request with a new idempotency key. */
  HttpRequest.Builder createRequest(String method, String path, Map<String, ?> fields) {
    return ClusterAdmin.createRequest(
            method, node.resolve(path), admin.getCluster().token(), fields)
        .header("Idempotency-Key", name + "/" + UUID.randomUUID());
  }

  /** Returns the first response that is not a retryable error. */
  JsonNode sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
    List<JsonNode> responses = new ArrayList<>();
    try {
      Polling.waitUntil(
          node + " admits the request",
          Polling.ADMISSION_TIMEOUT,
          () -> {
            responses.add(admin.fetchJson(request, REQUEST_TIMEOUT));
            JsonNode code = responses.getLast().at("/error/code");
            return code.isMissingNode() || !ErrorCode.valueOf(code.asText()).isRetryable();
          });
    } catch (IllegalStateException e) {
      throw new IllegalStateException("the responses were " + HashMultiset.create(responses), e);
    }
    return responses.getLast();
  }

  /** Returns the rows of {@code sql}, which must succeed. */
  JsonNode query(String sql) throws IOException, InterruptedException {
    JsonNode response = sendRequest(createRequest("POST", "/v1/query", Map.of("sql", sql)));
    return checkSuccess(response, sql).requiredAt("/results/0/rows");
  }

  void checkNumber(String sql, long expectedValue) throws IOException, InterruptedException {
    long value = query(sql).requiredAt("/0/0").asLong();
    checkState(
        value == expectedValue, "sql=%s returned %s, expected %s", sql, value, expectedValue);
  }

  @CanIgnoreReturnValue
  static JsonNode checkSuccess(JsonNode response, String input) {
    checkState(
        !response.has("error"),
        "%s got error=%s",
        Ascii.truncate(input, 100, "..."),
        response.path("error"));
    return response;
  }

  /** Returns whether the request succeeded. Otherwise it must have exceeded a stated limit. */
  @CanIgnoreReturnValue
  static boolean checkSuccessOrLimit(JsonNode response, String input) {
    if (response.at("/error/code").asText().equals(ErrorCode.LIMIT_EXCEEDED.name())) {
      return false;
    }
    checkSuccess(response, input);
    return true;
  }

  String dropDataset() throws IOException, InterruptedException {
    commitSql("DROP SCHEMA " + name + " CASCADE");
    return name + " on " + node;
  }
}
