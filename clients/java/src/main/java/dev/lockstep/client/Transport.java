package dev.lockstep.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.PemFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLHandshakeException;

/** Sends requests with retries, moving to the next node after each failure. Thread-safe. */
final class Transport implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(2));
  private static final int MAX_QUOTED_LENGTH = 200;

  /** The HTTP client would wake the reader of a stream for every 16 KiB. */
  private static final int STREAM_BUFFER_BYTES = 256 << 10;

  /** 502 and 504 come from a load balancer in front of the nodes. */
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 502, 503, 504);

  /** Receives the whole body within the request's timeout, so that a frozen node is skipped. */
  private static final BodyHandler<InputStream> BUFFERED =
      _ -> BodySubscribers.mapping(BodySubscribers.ofByteArray(), ByteArrayInputStream::new);

  private final ClientConfig config;
  private final HttpClient http;
  private final MonotonicClock clock;
  private final RandomGenerator random;
  private final AtomicInteger nodeIndex;
  private volatile boolean closed;

  Transport(ClientConfig config, MonotonicClock clock, RandomGenerator random) {
    this.config = config;
    this.clock = clock;
    this.random = random;
    this.nodeIndex = new AtomicInteger(random.nextInt(config.urls().size()));
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            // No body handler blocks, so a second thread would only add a handoff for each read.
            .executor(Runnable::run)
            .connectTimeout(CONNECT_TIMEOUT);
    if (config.trustedCertificate() != null) {
      builder.sslContext(PemFiles.createClientSslContext(config.trustedCertificate()));
    }
    this.http = builder.build();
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
          sendWithRetries(request, "application/json", BUFFERED, requestTimeout, retryTimeout)
              .body());
    } catch (IOException e) {
      throw new LockstepException(
          ErrorCode.UNAVAILABLE, "the response to %s is not JSON".formatted(request), e);
    }
  }

  /** Returns a successful response as soon as its headers arrive. The caller closes its body. */
  HttpResponse<InputStream> openStream(Request request, String accept) {
    return sendWithRetries(
        request,
        accept,
        BodyHandlers.buffering(BodyHandlers.ofInputStream(), STREAM_BUFFER_BYTES),
        config.requestTimeout(),
        config.retryTimeout());
  }

  private HttpResponse<InputStream> sendWithRetries(
      Request request,
      String accept,
      BodyHandler<InputStream> handler,
      Duration requestTimeout,
      Duration retryTimeout) {
    HttpRequest.Builder builder = createBuilder(request).header("Accept", accept);
    int nodeCount = config.urls().size();
    long startNanos = clock.getNanos();
    for (int retryCount = 0; ; retryCount++) {
      int index = nodeIndex.get();
      URI node = config.urls().get(index);
      URI url = URI.create(CharMatcher.is('/').trimTrailingFrom(node.toString()) + request.path());
      Duration delay = BACKOFF.getDelay(retryCount / nodeCount, random);
      Exception failure;
      try {
        HttpResponse<InputStream> response =
            exchange(builder.uri(url).build(), handler, requestTimeout);
        if (response.statusCode() < 300) {
          return response;
        }
        LockstepException error = readError(response);
        if (!RETRYABLE_STATUSES.contains(response.statusCode())) {
          throw error;
        }
        failure = error;
        Long retryAfter = Longs.tryParse(response.headers().firstValue("Retry-After").orElse(""));
        delay = delay.plusSeconds(retryAfter == null ? 0 : retryAfter);
      } catch (IOException e) {
        failure = e;
      }
      nodeIndex.compareAndSet(index, (index + 1) % nodeCount);
      boolean isPermanent = failure instanceof SSLHandshakeException;
      if (retryCount + 1 >= nodeCount
          && (isPermanent || clock.hasElapsed(startNanos, retryTimeout.minus(delay)))) {
        throw new LockstepException(
            ErrorCode.UNAVAILABLE,
            "%s failed %d times; last failure from %s: %s"
                .formatted(request, retryCount + 1, node, failure),
            failure);
      }
      sleep(delay);
    }
  }

  private HttpRequest.Builder createBuilder(Request request) {
    JsonNode body = request.body();
    HttpRequest.Builder builder =
        HttpRequest.newBuilder()
            .header("Authorization", "Bearer " + config.token())
            .header("Content-Type", "application/json")
            .method(
                request.method(),
                body == null ? BodyPublishers.noBody() : BodyPublishers.ofString(body.toString()));
    return request.idempotencyKey() == null
        ? builder
        : builder.header("Idempotency-Key", request.idempotencyKey());
  }

  private HttpResponse<InputStream> exchange(
      HttpRequest request, BodyHandler<InputStream> handler, Duration timeout) throws IOException {
    if (closed) {
      throw new LockstepException(ErrorCode.UNAVAILABLE, "the client is closed");
    }
    CompletableFuture<HttpResponse<InputStream>> response = http.sendAsync(request, handler);
    try {
      return response.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (TimeoutException e) {
      response.cancel(true);
      throw new IOException("no response within " + timeout, e);
    } catch (InterruptedException e) {
      response.cancel(true);
      throw restoreInterrupt(e);
    }
  }

  private static LockstepException readError(HttpResponse<InputStream> response)
      throws IOException {
    try (InputStream input = response.body()) {
      String body = new String(input.readAllBytes(), UTF_8);
      if (response.headers().firstValue("Content-Type").orElse("").startsWith("application/json")) {
        return Json.toException(Json.MAPPER.readTree(body).path("error"));
      }
      return new LockstepException(
          ErrorCode.INTERNAL,
          "HTTP status %d: %s"
              .formatted(response.statusCode(), Ascii.truncate(body, MAX_QUOTED_LENGTH, "...")));
    }
  }

  static void sleep(Duration delay) {
    try {
      Thread.sleep(delay);
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  private static LockstepException restoreInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new LockstepException(ErrorCode.UNAVAILABLE, "the request was interrupted", cause);
  }

  boolean isOpen() {
    return !closed;
  }

  @Override
  public void close() {
    closed = true;
    http.shutdownNow();
  }
}
