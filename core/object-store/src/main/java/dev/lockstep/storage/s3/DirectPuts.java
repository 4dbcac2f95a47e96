package dev.lockstep.storage.s3;

import com.google.common.base.Suppliers;
import dev.lockstep.common.HeldShards;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.WritePosition;
import dev.lockstep.storage.S3Config;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.CompletableFutureUtils;

/**
 * Sends small conditional PUTs without the SDK's pipeline. See journal/direct-puts.md. Thread-safe.
 *
 * <p>The SDK sends an endpoint's first PUT, and those after a failure. It thus still resolves the
 * URL, follows the bucket's region, corrects the clock and interprets errors.
 */
final class DirectPuts implements AutoCloseable {
  private static final Set<Integer> THROTTLING_STATUSES = Set.of(429, 503);

  /** A server that refuses only direct PUTs must not cost every PUT a retry. */
  private static final Duration SUSPENSION_PERIOD = Duration.ofSeconds(10);

  enum Result {
    CREATED,
    PRECONDITION_FAILED,
    NOT_SENT
  }

  private record Route(
      PutTemplate template,
      PutConnections connections,
      IdentityProvider<? extends AwsCredentialsIdentity> credentials,
      AtomicBoolean hasSucceeded) {}

  private final ShardHints hints;
  private final MemberCountInterceptor memberCounts;
  private final WritePositionInterceptor positions;
  private final MonotonicClock clock;
  private final Supplier<SSLSocketFactory> tlsSockets;
  private final Map<S3Client, Route> routes = new ConcurrentHashMap<>();
  private final Map<S3Client, Long> failureNanos = new ConcurrentHashMap<>();
  private final Map<URI, PutConnections> connectionsByServer = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("put-timeouts").daemon().factory());
  private final boolean hasProxy = S3Clients.hasProxy();

  DirectPuts(
      S3Config config,
      ShardHints hints,
      MemberCountInterceptor memberCounts,
      WritePositionInterceptor positions,
      MonotonicClock clock) {
    this.hints = hints;
    this.memberCounts = memberCounts;
    this.positions = positions;
    this.clock = clock;
    this.tlsSockets = Suppliers.memoize(() -> S3Clients.createTlsSocketFactory(config));
    var _ =
        timer.scheduleWithFixedDelay(
            () -> connectionsByServer.values().forEach(PutConnections::closeExpired),
            1,
            1,
            TimeUnit.SECONDS);
  }

  /** Records the template of a PUT that has succeeded through {@code client}. */
  void setTemplate(S3Client client, PutTemplate template) {
    Long lastFailureNanos = failureNanos.get(client);
    if (lastFailureNanos != null && !clock.hasElapsed(lastFailureNanos, SUSPENSION_PERIOD)) {
      return;
    }
    var credentials = client.serviceClientConfiguration().credentialsProvider();
    // A client whose requests another process signs has no usable credentials.
    if (hasProxy
        || !template.wasSignedWith(
            CompletableFutureUtils.joinLikeSync(credentials.resolveIdentity()))) {
      return;
    }
    PutConnections connections =
        connectionsByServer.computeIfAbsent(
            template.getUrl().resolve("/"), url -> new PutConnections(url, tlsSockets, clock));
    routes.put(client, new Route(template, connections, credentials, new AtomicBoolean()));
  }

  /**
   * Sends a PUT of the full {@code key} to the endpoint of {@code client}, if it has a template.
   */
  Result trySendPut(S3Client client, String key, PutContent content, Duration timeout)
      throws IOException {
    Route route = routes.get(client);
    if (route == null
        || timer.isShutdown()
        || route.connections.getActiveCount() >= S3Clients.MAX_CONNECTIONS_PER_ENDPOINT) {
      return Result.NOT_SENT;
    }
    try {
      int status = sendPut(client, route, key, content, timeout);
      if (status == HttpStatus.SC_OK || status == HttpStatus.SC_PRECONDITION_FAILED) {
        route.hasSucceeded.set(true);
        return status == HttpStatus.SC_OK ? Result.CREATED : Result.PRECONDITION_FAILED;
      }
      // The two copies of a PUT often conflict. Any other cause is in the body, which the SDK
      // parses.
      if (status != HttpStatus.SC_CONFLICT) {
        removeRoute(client, route);
      }
      String message = "the response has status=" + status;
      throw THROTTLING_STATUSES.contains(status)
          ? S3Exception.builder().statusCode(status).message(message).build()
          : SdkClientException.create(message);
    } catch (IOException e) {
      removeRoute(client, route);
      throw e;
    }
  }

  private void removeRoute(S3Client client, Route route) {
    if (!route.hasSucceeded.get()) {
      failureNanos.put(client, clock.getNanos());
    }
    routes.remove(client, route);
  }

  private int sendPut(
      S3Client client, Route route, String key, PutContent content, Duration timeout)
      throws IOException {
    Map<String, String> headers = new HashMap<>();
    List<WritePosition> sentPositions = positions.addObservedPositions(List.of());
    positions
        .formatHeader(sentPositions)
        .ifPresent(value -> headers.put(WritePosition.HEADER, value));
    memberCounts
        .formatHeader()
        .ifPresent(value -> headers.put(MemberCountInterceptor.HEADER, value));
    AwsCredentialsIdentity credentials =
        CompletableFutureUtils.joinLikeSync(route.credentials.resolveIdentity());
    byte[] head = route.template.encodeHead(key, content, headers, credentials, Instant.now());
    HttpResponse response = route.connections.sendRequest(head, content.getBytes(), timeout);
    findHeader(response, WritePosition.HEADER)
        .ifPresent(value -> positions.recordHeader(value, sentPositions));
    findHeader(response, MemberCountInterceptor.HEADER).ifPresent(memberCounts::recordHeader);
    findHeader(response, HeldShards.HEADER).ifPresent(value -> hints.recordHeader(client, value));
    return response.getCode();
  }

  private static Optional<String> findHeader(HttpResponse response, String name) {
    return Optional.ofNullable(response.getFirstHeader(name)).map(Header::getValue);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    connectionsByServer.values().forEach(PutConnections::close);
  }
}
