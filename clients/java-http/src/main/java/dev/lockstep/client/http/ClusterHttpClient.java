package dev.lockstep.client.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import com.google.common.base.Throwables;
import com.google.common.primitives.Longs;
import dev.lockstep.common.Backoff;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.PemFiles;
import dev.lockstep.common.ProtocolVersion;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests that are safe to repeat, moving to the next node after each failure. A query goes
 * to a replica of its dataset first, once a response has named one. Thread-safe.
 */
public final class ClusterHttpClient implements AutoCloseable {
  /** Receives the whole body within an attempt, so that a node that fails meanwhile is skipped. */
  public static final BodyHandler<InputStream> BUFFERED_BODY =
      info -> BodySubscribers.mapping(BodySubscribers.ofByteArray(), ByteArrayInputStream::new);

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final int FIRST_JAVA_WITH_SHUTDOWN = 21;

  /** A request that silences each node that it reaches must finish in the end. */
  private static final int MAX_ABANDONED_ATTEMPTS = 2;

  private static final int MAX_PROBED_ALTERNATIVES = 4;
  private static final int MAX_QUOTED_LENGTH = 200;
  private static final ObjectMapper MAPPER = createJsonMapper();

  /** 502 and 504 come from a load balancer in front of the nodes. */
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(429, 502, 503, 504);

  private static final String COMMITS_PATH = "/v1/commits";

  /** These errors report the state of a commit's key or intent, which covers all attempts. */
  private static final Set<ErrorCode> OUTCOME_CODES =
      Set.of(ErrorCode.CONFLICT, ErrorCode.IDEMPOTENCY_KEY_REUSED, ErrorCode.ATTEMPT_DISCARDED);

  /**
   * Bounds a request. It gets one attempt for each node, whatever the limits.
   *
   * @param requestTimeout how long one node may take to answer
   * @param healthTimeout how long that node may leave health checks unanswered, or null to leave a
   *     silent node only for one that answers
   */
  public record RetryPolicy(
      Duration requestTimeout,
      @Nullable Duration healthTimeout,
      Duration retryTimeout,
      int maxAttemptCount,
      Backoff backoff) {}

  private final List<String> urls;
  private final String token;
  private final HttpClient http;
  private final MonotonicClock clock;
  private final RandomGenerator random;
  private final ReplicaDirectory replicas;
  private final SilentNodes silentNodes;
  private final AtomicInteger nodeIndex = new AtomicInteger();
  private volatile boolean closed;

  /** Starts with the first of {@code urls}. {@code trustedCertificate} replaces the trust store. */
  public ClusterHttpClient(
      List<URI> urls,
      String token,
      @Nullable Path trustedCertificate,
      MonotonicClock clock,
      RandomGenerator random) {
    this.urls =
        urls.stream().map(url -> CharMatcher.is('/').trimTrailingFrom(url.toString())).toList();
    this.token = token;
    this.clock = clock;
    this.random = random;
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            // No body handler blocks, so a second thread would only add a handoff for each read.
            .executor(Runnable::run)
            .connectTimeout(CONNECT_TIMEOUT);
    if (trustedCertificate != null) {
      builder.sslContext(PemFiles.createClientSslContext(trustedCertificate));
    }
    this.http = builder.build();
    this.silentNodes = new SilentNodes(http, clock);
    this.replicas = new ReplicaDirectory(http, this.urls, clock);
  }

  /**
   * Returns the first successful response. The caller closes its body.
   *
   * @param request has everything but the URI and the token
   * @param querySql the first statement of a query, or "" for another request
   * @throws LockstepException with the node's code, or with {@code UNAVAILABLE} and the last
   *     failure as its cause once {@code policy} allows no further attempt. With {@code
   *     OUTCOME_UNKNOWN} if a commit fails after an attempt that may have taken effect
   */
  public HttpResponse<InputStream> sendRequest(
      HttpRequest.Builder request,
      String path,
      String querySql,
      BodyHandler<InputStream> handler,
      RetryPolicy policy) {
    request.header("Authorization", "Bearer " + token);
    request.setHeader(ProtocolVersion.HEADER, Integer.toString(ProtocolVersion.CURRENT));
    Call call = new Call(request, path, ReplicaDirectory.guessDataset(querySql), handler, policy);
    HttpResponse<InputStream> response = call.tryReplica();
    return response != null ? response : call.sendWithRetries();
  }

  /** Returns the current node, or the next one that is not silent if there is any. */
  private int selectNodeIndex() {
    int start = nodeIndex.get();
    for (int offset = 0; offset < urls.size(); offset++) {
      int index = (start + offset) % urls.size();
      if (!silentNodes.isSilent(urls.get(index))) {
        nodeIndex.compareAndSet(start, index);
        return index;
      }
    }
    return start;
  }

  private List<String> sampleAlternatives(String url) {
    List<String> others = new ArrayList<>(urls);
    others.removeIf(url::equals);
    Collections.shuffle(others, ThreadLocalRandom.current());
    return others.subList(0, Math.min(others.size(), MAX_PROBED_ALTERNATIVES));
  }

  /** The attempts of one request. */
  private final class Call {
    private final HttpRequest.Builder request;
    private final String path;
    private final @Nullable String dataset;
    private final BodyHandler<InputStream> handler;
    private final RetryPolicy policy;
    private final long startNanos = clock.getNanos();
    private @Nullable Exception failure;
    private Duration retryAfter = Duration.ZERO;
    private boolean mayHaveTakenEffect;
    private int abandonedCount;

    Call(
        HttpRequest.Builder request,
        String path,
        @Nullable String dataset,
        BodyHandler<InputStream> handler,
        RetryPolicy policy) {
      this.request = request;
      this.path = path;
      this.dataset = dataset;
      this.handler = handler;
      this.policy = policy;
    }

    /** No balancer watches this connection, so the client checks the replica's health itself. */
    @Nullable HttpResponse<InputStream> tryReplica() {
      String replica = dataset == null ? null : replicas.findReplica(dataset).orElse(null);
      if (replica == null || silentNodes.isSilent(replica)) {
        return null;
      }
      HttpResponse<InputStream> response = tryNode(replica, ReplicaDirectory.HEALTH_TIMEOUT);
      if (failure instanceof IOException || (response != null && isFromImpairedNode(response))) {
        replicas.recordFailure(replica);
      } else if (response == null) {
        sleep(retryAfter);
      }
      return response;
    }

    HttpResponse<InputStream> sendWithRetries() {
      int unresponsiveCount = 0;
      for (int attemptCount = 1; ; attemptCount++) {
        int index = selectNodeIndex();
        HttpResponse<InputStream> response = tryNode(urls.get(index), policy.healthTimeout);
        if (response != null) {
          if (isFromImpairedNode(response)) {
            nodeIndex.compareAndSet(index, (index + 1) % urls.size());
          }
          return response;
        }
        nodeIndex.compareAndSet(
            index,
            failure instanceof SilentNodes.SilentNodeException silence
                ? urls.indexOf(silence.getAlternative())
                : (index + 1) % urls.size());
        boolean isUnresponsive = failure instanceof NodeWatchdog.UnresponsiveNodeException;
        unresponsiveCount += isUnresponsive ? 1 : 0;
        Duration delay =
            policy.backoff.getDelay((attemptCount - 1) / urls.size(), random).plus(retryAfter);
        if (attemptCount >= urls.size()
            && (hasRefusedCertificate()
                || unresponsiveCount >= urls.size()
                || attemptCount >= policy.maxAttemptCount
                || clock.hasElapsed(startNanos, policy.retryTimeout.minus(delay)))) {
          throw new LockstepException(
              ErrorCode.UNAVAILABLE,
              "%s %s failed %d times; last failure from %s: %s"
                  .formatted(
                      request.build().method(),
                      path,
                      attemptCount,
                      urls.get(index),
                      isUnresponsive ? requireNonNull(failure).getMessage() : failure),
              failure);
        }
        sleep(delay);
      }
    }

    /** A connection that closes during the handshake is an {@link SSLHandshakeException} too. */
    private boolean hasRefusedCertificate() {
      return failure != null
          && Throwables.getCausalChain(failure).stream()
              .anyMatch(CertificateException.class::isInstance);
    }

    /** Returns null after a retryable failure, which it records. */
    private @Nullable HttpResponse<InputStream> tryNode(
        String url, @Nullable Duration healthTimeout) {
      if (closed) {
        throw new LockstepException(ErrorCode.UNAVAILABLE, "the client is closed");
      }
      HttpRequest built = request.uri(URI.create(url + path)).build();
      retryAfter = Duration.ZERO;
      try {
        HttpResponse<InputStream> response =
            healthTimeout == null
                ? NodeWatchdog.awaitResponse(startRequest(url, built), policy.requestTimeout)
                : new NodeWatchdog(http, built, healthTimeout)
                    .sendRequest(handler, policy.requestTimeout);
        if (response.statusCode() < HttpURLConnection.HTTP_MULT_CHOICE) {
          if (dataset != null) {
            replicas.recordReplicas(
                dataset, url, response.headers().firstValue("Lockstep-Preferred-Nodes").orElse(""));
          }
          return response;
        }
        LockstepException error = readError(response);
        mayHaveTakenEffect |=
            response.statusCode() >= HttpURLConnection.HTTP_INTERNAL_ERROR
                && error.getCode() != ErrorCode.DATA_CORRUPTED;
        if (!RETRYABLE_STATUSES.contains(response.statusCode())) {
          throw translateFinalError(error);
        }
        failure = error;
        Long seconds = Longs.tryParse(response.headers().firstValue("Retry-After").orElse(""));
        retryAfter = Duration.ofSeconds(seconds == null ? 0 : seconds);
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw createInterruptError(e);
        }
        failure = e;
        abandonedCount += e instanceof SilentNodes.SilentNodeException ? 1 : 0;
        if (e instanceof HttpConnectTimeoutException
            || e instanceof NodeWatchdog.UnresponsiveNodeException) {
          silentNodes.addNode(url);
        }
        mayHaveTakenEffect |=
            !(e instanceof ConnectException
                || e instanceof HttpConnectTimeoutException
                || e instanceof SSLHandshakeException);
      }
      return null;
    }

    private CompletableFuture<HttpResponse<InputStream>> startRequest(
        String url, HttpRequest built) {
      CompletableFuture<HttpResponse<InputStream>> response = http.sendAsync(built, handler);
      return urls.size() > 1 && abandonedCount < MAX_ABANDONED_ATTEMPTS
          ? silentNodes.watchResponse(url, response, () -> sampleAlternatives(url))
          : response;
    }

    private LockstepException translateFinalError(LockstepException error) {
      return mayHaveTakenEffect
              && path.equals(COMMITS_PATH)
              && !OUTCOME_CODES.contains(error.getCode())
          ? new LockstepException(
              ErrorCode.OUTCOME_UNKNOWN,
              "an attempt may have committed, and the last one failed with %s: %s"
                  .formatted(error.getCode(), error.getMessage()),
              error)
          : error;
    }
  }

  private static boolean isFromImpairedNode(HttpResponse<?> response) {
    return response.headers().firstValue("Lockstep-Node-Impaired").isPresent();
  }

  private static LockstepException readError(HttpResponse<InputStream> response)
      throws IOException {
    try (InputStream input = response.body()) {
      String body = new String(input.readAllBytes(), UTF_8);
      if (response.headers().firstValue("Content-Type").orElse("").startsWith("application/json")) {
        return parseError(MAPPER.readTree(body).path("error"));
      }
      return new LockstepException(
          ErrorCode.INTERNAL,
          "HTTP status %d: %s"
              .formatted(response.statusCode(), Ascii.truncate(body, MAX_QUOTED_LENGTH, "...")));
    }
  }

  /** Returns a mapper that accepts any value or map key of a result, whose size nodes limit. */
  public static ObjectMapper createJsonMapper() {
    StreamReadConstraints constraints =
        StreamReadConstraints.builder()
            .maxStringLength(Integer.MAX_VALUE)
            .maxNameLength(Integer.MAX_VALUE)
            .build();
    return new ObjectMapper(JsonFactory.builder().streamReadConstraints(constraints).build());
  }

  /** Converts the {@code error} object of a response. A code from a newer server is INTERNAL. */
  public static LockstepException parseError(JsonNode error) {
    ErrorCode code =
        Enums.getIfPresent(ErrorCode.class, error.path("code").asText()).or(ErrorCode.INTERNAL);
    return new LockstepException(
        code, error.path("message").asText("the server sent an error without a message"));
  }

  /** Waits before a retry. */
  public static void sleep(Duration delay) {
    try {
      TimeUnit.NANOSECONDS.sleep(TimeUnit.NANOSECONDS.convert(delay));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createInterruptError(e);
    }
  }

  private static LockstepException createInterruptError(Exception cause) {
    return new LockstepException(ErrorCode.UNAVAILABLE, "the request was interrupted", cause);
  }

  public boolean isOpen() {
    return !closed;
  }

  /** Before Java 21, running attempts continue, and garbage collection closes the connections. */
  @Override
  public void close() {
    closed = true;
    if (Runtime.version().feature() >= FIRST_JAVA_WITH_SHUTDOWN) {
      try {
        HttpClient.class.getMethod("shutdownNow").invoke(http);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot call HttpClient.shutdownNow", e);
      }
    }
  }
}
