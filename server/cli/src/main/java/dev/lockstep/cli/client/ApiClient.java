package dev.lockstep.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.net.UrlEscapers;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.lockstep.cli.client.NodeWatchdog.UnresponsiveNodeException;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** Calls the HTTP API, and moves to the next node when one is unavailable. */
final class ApiClient implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();

  private static final int MAX_ATTEMPTS = 8;
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(100), Duration.ofSeconds(2));

  private final HttpClient httpClient;
  private final List<URI> urls;
  private final String token;
  private final Duration nodeTimeout;
  private int urlIndex;

  ApiClient(HttpClient httpClient, List<URI> urls, String token, Duration nodeTimeout) {
    this.httpClient = httpClient;
    this.urls = List.copyOf(urls);
    this.token = token;
    this.nodeTimeout = nodeTimeout;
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
    return readJson(sendWithRetries("GET", path, BodyPublishers.noBody(), Map.of()));
  }

  void delete(String path) {
    readJson(sendWithRetries("DELETE", path, BodyPublishers.noBody(), Map.of()));
  }

  /** Sends a request that is safe to repeat. */
  JsonNode send(String method, String path, JsonNode body) {
    return readJson(openStream(method, path, body));
  }

  /** Like {@link #send}, but returns the body of a successful response as it arrives. */
  InputStream openStream(String method, String path, JsonNode body) {
    return sendWithRetries(
        method,
        path,
        BodyPublishers.ofString(body.toString()),
        Map.of("Content-Type", "application/json"));
  }

  /** Sends a commit. Every attempt carries {@code key}, so it takes effect at most once. */
  JsonNode sendCommit(String key, String contentType, BodyPublisher body) {
    try {
      return readJson(
          sendWithRetries(
              "POST",
              "/v1/commits",
              body,
              Map.of("Idempotency-Key", key, "Content-Type", contentType)));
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

  static LockstepException parseError(JsonNode error) {
    return new LockstepException(
        ErrorCode.valueOf(error.path("code").asText(ErrorCode.INTERNAL.name())),
        error.path("message").asText("the server sent an error without a message"));
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }

  private InputStream sendWithRetries(
      String method, String path, BodyPublisher body, Map<String, String> headers) {
    int timeoutCount = 0;
    for (int retryCount = 0; ; retryCount++) {
      try {
        return sendOnce(urls.get(urlIndex), method, path, body, headers);
      } catch (LockstepException e) {
        if (e.getCause() instanceof UnresponsiveNodeException) {
          timeoutCount++;
        }
        if (!e.getCode().isRetryable()
            || timeoutCount == urls.size()
            || retryCount + 1 >= Math.max(MAX_ATTEMPTS, urls.size())) {
          throw e;
        }
      }
      urlIndex = (urlIndex + 1) % urls.size();
      Uninterruptibles.sleepUninterruptibly(
          BACKOFF.getDelay(retryCount, ThreadLocalRandom.current()));
    }
  }

  private InputStream sendOnce(
      URI url, String method, String path, BodyPublisher body, Map<String, String> headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve(path))
            .method(method, body)
            .header("Authorization", "Bearer " + token);
    headers.forEach(request::header);
    HttpResponse<InputStream> response;
    try {
      response = new NodeWatchdog(httpClient, request.build(), nodeTimeout).sendRequest();
    } catch (IOException e) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "cannot reach %s: %s".formatted(url, describeFailure(e)), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the request was interrupted", e);
    }
    if (response.statusCode() / 100 != 2) {
      throw parseError(readJson(response.body()).path("error"));
    }
    return response.body();
  }

  /** The JDK's exceptions often have no message, so their class name is included. */
  private static String describeFailure(IOException failure) {
    return failure instanceof UnresponsiveNodeException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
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
