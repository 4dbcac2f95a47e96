package dev.lockstep.chaos.record;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.lockstep.chaos.history.Call;
import dev.lockstep.chaos.history.HistoryWriter;
import dev.lockstep.common.Futures;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends single HTTP requests, without retries or failover, so that the history shows each one. */
final class ApiClient implements AutoCloseable {
  /** Longer than an injected pause, so that the answers of a resumed node are checked too. */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final JsonMapper MAPPER = new JsonMapper();

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .connectTimeout(CONNECT_TIMEOUT)
          .build();
  private final String token;
  private final HistoryWriter history;

  ApiClient(String token, HistoryWriter history) {
    this.token = token;
    this.history = history;
  }

  Response sendRequest(
      URI node, String method, String path, @Nullable String key, @Nullable JsonNode body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(node.resolve(path))
            .timeout(REQUEST_TIMEOUT)
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofString(body.toString()));
    if (key != null) {
      request.header("Idempotency-Key", key);
    }
    long startMicros = history.getTimeMicros();
    HttpResponse<String> response;
    try {
      // The request's own timeout ends at the headers, and a node may freeze after sending them.
      response =
          Futures.await(
              http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                  .orTimeout(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    } catch (IllegalStateException e) {
      return createFailure(node, startMicros, Call.NO_RESPONSE, String.valueOf(e.getCause()));
    }
    try {
      JsonNode json = MAPPER.readTree(response.body());
      if (response.statusCode() / 100 == 2) {
        return new Response(
            new Call(node.toString(), startMicros, history.getTimeMicros(), null, null), json);
      }
      JsonNode error = json.required("error");
      return createFailure(
          node, startMicros, error.required("code").asText(), error.path("message").asText());
    } catch (IOException | IllegalArgumentException e) {
      return createFailure(
          node,
          startMicros,
          Call.MALFORMED_RESPONSE,
          response.statusCode() + " " + response.body());
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private Response createFailure(URI node, long startMicros, String code, String message) {
    return Response.forFailure(
        new Call(node.toString(), startMicros, history.getTimeMicros(), code, message));
  }
}
