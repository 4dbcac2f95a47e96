package dev.lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends JSON requests with the timeouts of an {@link HttpConfig}. Thread-safe. */
final class Transport implements AutoCloseable {
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(2));

  /** The HTTP client would wake the reader of a stream for every 16 KiB. */
  private static final int STREAM_BUFFER_BYTES = 256 << 10;

  private final HttpConfig config;
  private final ClusterHttpClient http;

  Transport(HttpConfig config, MonotonicClock clock, RandomGenerator random) {
    this.config = config;
    List<URI> urls = new ArrayList<>(config.urls());
    Collections.rotate(urls, -random.nextInt(urls.size()));
    this.http =
        new ClusterHttpClient(urls, config.token(), config.trustedCertificate(), clock, random);
  }

  /**
   * Returns the body of the first successful response.
   *
   * @throws LockstepException with the node's code, or {@code UNAVAILABLE} after the retry timeout
   */
  JsonNode sendRequest(Request request) {
    return sendRequest(request, config.requestTimeout(), config.retryTimeout());
  }

  JsonNode sendRequest(Request request, Duration requestTimeout, Duration retryTimeout) {
    try {
      return Json.MAPPER.readTree(
          sendWithRetries(
                  request,
                  "application/json",
                  ClusterHttpClient.BUFFERED_BODY,
                  requestTimeout,
                  retryTimeout)
              .body());
    } catch (IOException e) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "the response to %s is not JSON".formatted(request), e);
    }
  }

  /** Like {@link #sendRequest}, but every retryable failure is {@code OUTCOME_UNKNOWN}. */
  JsonNode sendCommit(String key, JsonNode body) {
    return sendCommit(key, () -> body);
  }

  /** If a request of {@code encoder} fails, an earlier call with this key may still commit. */
  JsonNode sendCommit(String key, Supplier<JsonNode> encoder) {
    try {
      return sendRequest(new Request("POST", "/v1/commits", key, encoder.get()));
    } catch (LockstepException e) {
      if (!e.getCode().isRetryable()) {
        throw e;
      }
      throw new LockstepException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the commit with key '%s' may or may not take effect: %s".formatted(key, e.getMessage()),
          e);
    }
  }

  /** Returns the positions at {@code version}, or else the latest, by stream. */
  Map<String, Long> listPositions(String dataset, @Nullable Long version) {
    String path =
        "/v1/positions?dataset="
            + URLEncoder.encode(dataset, UTF_8)
            + (version == null ? "" : "&version=" + version);
    return sendRequest(Request.forGet(path))
        .required("positions")
        .valueStream()
        .collect(
            toMap(
                item -> item.required("stream").asText(),
                item -> item.required("position").asLong()));
  }

  /** Returns a successful response as soon as its headers arrive. The caller closes its body. */
  HttpResponse<InputStream> openStream(Request request, String accept) {
    return sendWithRetries(
        request,
        accept,
        info ->
            BodySubscribers.mapping(
                BodySubscribers.buffering(BodySubscribers.ofInputStream(), STREAM_BUFFER_BYTES),
                input -> new TimeoutInputStream(input, config.requestTimeout())),
        config.requestTimeout(),
        config.retryTimeout());
  }

  private HttpResponse<InputStream> sendWithRetries(
      Request request,
      String accept,
      BodyHandler<InputStream> handler,
      Duration requestTimeout,
      Duration retryTimeout) {
    JsonNode body = request.body();
    HttpRequest.Builder builder =
        HttpRequest.newBuilder()
            .header("Accept", accept)
            .header("User-Agent", "lockstep-java")
            .header("Content-Type", "application/json")
            .method(
                request.method(),
                body == null
                    ? BodyPublishers.noBody()
                    : BodyPublishers.ofByteArray(Json.encodeJson(body)));
    if (request.idempotencyKey() != null) {
      builder.header("Idempotency-Key", request.idempotencyKey());
    }
    return http.sendRequest(
        builder,
        request.path(),
        body == null ? "" : body.path("statements").path(0).path("sql").asText(),
        handler,
        new ClusterHttpClient.RetryPolicy(
            requestTimeout, null, retryTimeout, Integer.MAX_VALUE, BACKOFF));
  }

  boolean isOpen() {
    return http.isOpen();
  }

  @Override
  public void close() {
    http.close();
  }
}
