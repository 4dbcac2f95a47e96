package dev.lockstep.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.UrlEscapers;
import dev.lockstep.client.http.ClusterHttpClient;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the HTTP API, and moves to the next node when one is unavailable. */
final class ApiClient implements AutoCloseable {
  static final ObjectMapper JSON = ClusterHttpClient.createJsonMapper();

  private static final String STATUS_PATH = "/v1/status";
  private static final int MAX_ATTEMPTS_PER_NODE = 8;
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));

  /** A query or a load may take any time, as long as its node answers health checks. */
  private static final Duration NO_TIMEOUT = Duration.ofDays(365);

  private final Function<List<URI>, ClusterHttpClient> httpFactory;
  private final ClusterHttpClient http;
  private final ClusterHttpClient.RetryPolicy policy;

  ApiClient(List<URI> urls, String token, @Nullable Path trustedCertificate, Duration nodeTimeout) {
    if (urls.isEmpty()) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE,
          "the cluster has no nodes; run 'lockstep cluster up' with --nodes 1 or more");
    }
    this.httpFactory =
        nodes ->
            new ClusterHttpClient(
                nodes, token, trustedCertificate, MonotonicClock.SYSTEM, new Random());
    this.http = httpFactory.apply(urls);
    this.policy =
        new ClusterHttpClient.RetryPolicy(
            NO_TIMEOUT, nodeTimeout, NO_TIMEOUT, MAX_ATTEMPTS_PER_NODE * urls.size(), BACKOFF);
  }

  static String encodeSegment(String text) {
    return UrlEscapers.urlPathSegmentEscaper().escape(text);
  }

  /** Returns {@code path} with those of {@code parameters} that are not null. */
  static String appendQuery(String path, ObjectNode parameters) {
    return parameters.properties().stream()
        .filter(entry -> !entry.getValue().isNull())
        .map(entry -> entry.getKey() + "=" + URLEncoder.encode(entry.getValue().asText(), UTF_8))
        .collect(Collectors.joining("&", path + "?", ""));
  }

  JsonNode get(String path) {
    return readJson(sendWithRetries(HttpRequest.newBuilder(), path, "").body());
  }

  void delete(String path) {
    readJson(sendWithRetries(HttpRequest.newBuilder().DELETE(), path, "").body());
  }

  /**
   * Sends a request that is not safe to repeat, once, to a node that has just answered.
   *
   * @param listCommand shows whether the request took effect
   */
  JsonNode sendOnce(String method, String path, @Nullable JsonNode body, String listCommand) {
    HttpResponse<InputStream> status = sendWithRetries(HttpRequest.newBuilder(), STATUS_PATH, "");
    readJson(status.body());
    String statusUrl = status.uri().toString();
    URI node = URI.create(statusUrl.substring(0, statusUrl.length() - STATUS_PATH.length()));
    var singleAttempt =
        new ClusterHttpClient.RetryPolicy(
            NO_TIMEOUT, policy.healthTimeout(), NO_TIMEOUT, 1, BACKOFF);
    try (ClusterHttpClient nodeClient = httpFactory.apply(List.of(node))) {
      return readJson(
          nodeClient
              .sendRequest(
                  createRequest(method, body),
                  path,
                  "",
                  BodyHandlers.ofInputStream(),
                  singleAttempt)
              .body());
    } catch (LockstepException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      throw new LockstepException(
          ErrorCode.OUTCOME_UNKNOWN,
          "%s; 'lockstep %s' shows whether it took effect".formatted(e.getMessage(), listCommand),
          e);
    }
  }

  private static HttpRequest.Builder createRequest(String method, @Nullable JsonNode body) {
    return body == null
        ? HttpRequest.newBuilder().method(method, BodyPublishers.noBody())
        : HttpRequest.newBuilder()
            .method(method, BodyPublishers.ofString(body.toString()))
            .header("Content-Type", "application/json");
  }

  /** Sends a request that is safe to repeat. */
  JsonNode send(String method, String path, JsonNode body) {
    return readJson(
        sendWithRetries(createRequest(method, body), path, body.at("/statements/0/sql").asText())
            .body());
  }

  /** Like {@link #send}, but returns the body of a successful response as it arrives. */
  InputStream openStream(String method, String path, @Nullable JsonNode body) {
    return sendWithRetries(createRequest(method, body), path, "", BodyHandlers.ofInputStream())
        .body();
  }

  /** Sends a commit. Every attempt carries {@code key}, so it takes effect at most once. */
  JsonNode sendCommit(String key, String contentType, BodyPublisher body) {
    try {
      return readJson(
          sendWithRetries(
                  HttpRequest.newBuilder()
                      .POST(body)
                      .headers("Idempotency-Key", key, "Content-Type", contentType),
                  "/v1/commits",
                  "")
              .body());
    } catch (LockstepException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      throw new LockstepException(
          ErrorCode.OUTCOME_UNKNOWN,
          "%s; to resolve the outcome, run the command again with --key %s"
              .formatted(e.getMessage(), key),
          e);
    }
  }

  @Override
  public void close() {
    http.close();
  }

  private HttpResponse<InputStream> sendWithRetries(
      HttpRequest.Builder request, String path, String querySql) {
    return sendWithRetries(request, path, querySql, ClusterHttpClient.BUFFERED_BODY);
  }

  private HttpResponse<InputStream> sendWithRetries(
      HttpRequest.Builder request, String path, String querySql, BodyHandler<InputStream> handler) {
    try {
      return http.sendRequest(request, path, querySql, handler, policy);
    } catch (LockstepException e) {
      // The node's own error says more than the number of attempts.
      throw e.getCause() instanceof LockstepException cause && cause.getCode().isRetryable()
          ? cause
          : e;
    }
  }

  /** The JDK's exceptions often have no message, and are then named by their class. */
  private static String describeFailure(IOException failure) {
    return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }

  private static JsonNode readJson(InputStream body) {
    try (body) {
      return JSON.readTree(body);
    } catch (IOException e) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "cannot read the response: " + describeFailure(e), e);
    }
  }
}
