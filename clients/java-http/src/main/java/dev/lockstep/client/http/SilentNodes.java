package dev.lockstep.client.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.lockstep.common.MonotonicClock;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The nodes that have stopped answering, for all requests of a client. Their health checks are
 * shared, so a node gets at most two a second. Thread-safe. See journal/silent-nodes.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks do not throw.
final class SilentNodes {
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_NODE_COUNT = 4_096;

  /** The node of a request is silent, while the one at {@code alternative} answers. */
  static final class SilentNodeException extends IOException {
    private static final long serialVersionUID = 1;

    private final String alternative;

    SilentNodeException(String alternative) {
      super("the node answered no health check within " + ReplicaDirectory.HEALTH_TIMEOUT);
      this.alternative = alternative;
    }

    String getAlternative() {
      return alternative;
    }
  }

  private enum Health {
    /** Any status counts, because a draining node answers 503 while it finishes its requests. */
    ANSWERED,
    TIMED_OUT,
    /** A closed port fails new requests at once, and says nothing about running ones. */
    FAILED
  }

  private record Probe(CompletableFuture<Health> health, long startNanos) {}

  private final HttpClient http;
  private final MonotonicClock clock;
  private final Set<String> silentUrls = ConcurrentHashMap.newKeySet();
  private final Cache<String, Probe> probesByUrl =
      CacheBuilder.newBuilder().maximumSize(MAX_NODE_COUNT).build();

  SilentNodes(HttpClient http, MonotonicClock clock) {
    this.http = http;
    this.clock = clock;
  }

  void addNode(String url) {
    silentUrls.add(url);
  }

  /** Also checks a silent node in the background, so that it is used again once it answers. */
  boolean isSilent(String url) {
    if (!silentUrls.contains(url)) {
      return false;
    }
    probeNode(url);
    return true;
  }

  /**
   * Returns the outcome of {@code response}, a request to {@code url}, or fails with {@link
   * SilentNodeException} and cancels it. A node that is only as slow as its {@code alternatives}
   * keeps its requests, since the cause is then the load or this client's network.
   */
  <T> CompletableFuture<T> watchResponse(
      String url, CompletableFuture<T> response, Supplier<List<String>> alternatives) {
    CompletableFuture<T> result = new CompletableFuture<>();
    response.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(failure);
          }
        });
    result.whenComplete(
        (value, failure) -> {
          // Cancelling a complete response would also close a body that is still streaming.
          if (failure != null) {
            response.cancel(true);
          }
        });
    scheduleCheck(url, result, alternatives);
    return result;
  }

  private void scheduleCheck(
      String url, CompletableFuture<?> result, Supplier<List<String>> alternatives) {
    // The end of the request cancels the timer.
    CompletableFuture<Boolean> isRunning = result.handle((value, failure) -> false);
    isRunning
        .completeOnTimeout(true, WATCH_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)
        .thenAccept(
            needsCheck -> {
              if (needsCheck) {
                probeNode(url)
                    .thenAccept(health -> handleHealth(url, health, result, alternatives));
              }
            });
  }

  private void handleHealth(
      String url, Health health, CompletableFuture<?> result, Supplier<List<String>> alternatives) {
    if (health == Health.TIMED_OUT && !result.isDone()) {
      abandonNode(url, result, alternatives.get());
    }
    scheduleCheck(url, result, alternatives);
  }

  private void abandonNode(String url, CompletableFuture<?> result, List<String> alternatives) {
    for (String alternative : alternatives) {
      probeNode(alternative)
          .thenAccept(
              health -> {
                if (health == Health.ANSWERED && !result.isDone()) {
                  addNode(url);
                  result.completeExceptionally(new SilentNodeException(alternative));
                }
              });
    }
  }

  private synchronized CompletableFuture<Health> probeNode(String url) {
    Probe probe = probesByUrl.getIfPresent(url);
    if (probe == null
        || (probe.health.isDone() && clock.hasElapsed(probe.startNanos, WATCH_INTERVAL))) {
      probe = new Probe(sendProbe(url), clock.getNanos());
      probesByUrl.put(url, probe);
    }
    return probe.health;
  }

  private CompletableFuture<Health> sendProbe(String url) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/health"))
            .timeout(ReplicaDirectory.HEALTH_TIMEOUT)
            .build();
    // The HTTP client would resolve the host name on the calling thread.
    return CompletableFuture.supplyAsync(
            () -> http.sendAsync(request, BodyHandlers.discarding()), NodeWatchdog.PROBE_EXECUTOR)
        .thenCompose(response -> response)
        .handle(
            (response, failure) -> {
              if (failure != null && failure.getCause() instanceof HttpTimeoutException) {
                return Health.TIMED_OUT;
              }
              silentUrls.remove(url);
              return failure == null ? Health.ANSWERED : Health.FAILED;
            });
  }
}
