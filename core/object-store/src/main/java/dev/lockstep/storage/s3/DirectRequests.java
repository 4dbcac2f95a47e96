package dev.lockstep.storage.s3;

import com.google.common.base.Suppliers;
import dev.lockstep.common.HeldShards;
import dev.lockstep.common.MonotonicClock;
import dev.lockstep.common.WritePosition;
import dev.lockstep.storage.S3Config;
import dev.lockstep.storage.StoreLocation.Address;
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
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.CompletableFutureUtils;

/**
 * Sends conditional PUTs and ranged GETs without the SDK's pipeline. See journal/direct-puts.md.
 * Thread-safe.
 *
 * <p>The SDK sends an endpoint's first request of each method, and those after a failure. It thus
 * still resolves the URL, follows the bucket's region, corrects the clock and interprets errors.
 */
final class DirectRequests implements AutoCloseable {
  private static final Set<Integer> THROTTLING_STATUSES = Set.of(429, 503);

  /** A server that refuses only direct requests must not cost each a retry. */
  private static final Duration SUSPENSION_PERIOD = Duration.ofSeconds(10);

  enum Result {
    CREATED,
    PRECONDITION_FAILED,
    NOT_SENT
  }

  private static final PutContent NO_CONTENT = new PutContent(new byte[0]);

  /** Each bucket has a URL and a region of its own. */
  private record RouteKey(S3Client client, SdkHttpMethod method, String bucket) {}

  private record Route(
      RouteKey key,
      RequestTemplate template,
      DirectConnections connections,
      IdentityProvider<? extends AwsCredentialsIdentity> credentials,
      AtomicBoolean hasSucceeded) {}

  private final ShardHints hints;
  private final MemberCountInterceptor memberCounts;
  private final WritePositionInterceptor positions;
  private final MonotonicClock clock;
  private final Supplier<SSLSocketFactory> tlsSockets;
  private final Map<RouteKey, Route> routes = new ConcurrentHashMap<>();
  private final Map<RouteKey, Long> failureNanos = new ConcurrentHashMap<>();
  private final Map<URI, DirectConnections> connectionsByServer = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-timeouts").daemon().factory());
  private final boolean hasProxy = S3Clients.hasProxy();

  DirectRequests(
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
            () -> connectionsByServer.values().forEach(DirectConnections::closeExpired),
            1,
            1,
            TimeUnit.SECONDS);
  }

  /** Returns a listener that makes a template of the SDK's request for {@code address}. */
  Consumer<Context.AfterExecution> createListener(S3Client client, Address address) {
    Instant sendTime = Instant.now();
    return call -> {
      boolean isBundledStore =
          call.httpResponse().firstMatchingHeader(WritePosition.HEADER).isPresent();
      RequestTemplate.fromRequest(call.httpRequest(), address.key(), sendTime, isBundledStore)
          .ifPresent(template -> setTemplate(client, address.bucket(), template));
    };
  }

  private void setTemplate(S3Client client, String bucket, RequestTemplate template) {
    RouteKey key = new RouteKey(client, template.getMethod(), bucket);
    Long lastFailureNanos = failureNanos.get(key);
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
    DirectConnections connections =
        connectionsByServer.computeIfAbsent(
            template.getUrl().resolve("/"), url -> new DirectConnections(url, tlsSockets, clock));
    routes.put(key, new Route(key, template, connections, credentials, new AtomicBoolean()));
  }

  /** Sends a PUT of {@code address} to the endpoint of {@code client}, if it has a template. */
  Result trySendPut(S3Client client, Address address, PutContent content, Duration timeout)
      throws IOException {
    Route route = findRoute(new RouteKey(client, SdkHttpMethod.PUT, address.bucket()));
    if (route == null) {
      return Result.NOT_SENT;
    }
    try {
      int status = sendRequest(route, address.key(), Map.of(), content, 0, timeout).getCode();
      if (status == HttpStatus.SC_OK || status == HttpStatus.SC_PRECONDITION_FAILED) {
        route.hasSucceeded.set(true);
        return status == HttpStatus.SC_OK ? Result.CREATED : Result.PRECONDITION_FAILED;
      }
      // The two copies of a PUT often conflict. Any other cause is in the body, which the SDK
      // parses.
      if (status != HttpStatus.SC_CONFLICT) {
        removeRoute(route);
      }
      String message = "the response has status=" + status;
      throw THROTTLING_STATUSES.contains(status)
          ? S3Exception.builder().statusCode(status).message(message).build()
          : SdkClientException.create(message);
    } catch (IOException e) {
      removeRoute(route);
      throw e;
    }
  }

  /**
   * Sends a GET with a range of up to {@code length} bytes among its {@code headers}. Returns null
   * if the SDK must send it, also to interpret any other response than those bytes.
   */
  DirectConnections.@Nullable Response tryGetRange(
      S3Client client, Address address, Map<String, String> headers, int length)
      throws IOException {
    Route route = findRoute(new RouteKey(client, SdkHttpMethod.GET, address.bucket()));
    if (route == null) {
      return null;
    }
    try {
      var response =
          sendRequest(route, address.key(), headers, NO_CONTENT, length, S3Clients.SOCKET_TIMEOUT);
      if (response.body() != null) {
        route.hasSucceeded.set(true);
      } else {
        removeRoute(route);
      }
      // An immediate repetition would double the load of a store that sheds it.
      if (THROTTLING_STATUSES.contains(response.getCode())) {
        throw S3Exception.builder()
            .statusCode(response.getCode())
            .message("the response has status=" + response.getCode())
            .build();
      }
      return response.body() == null ? null : response;
    } catch (IOException e) {
      removeRoute(route);
      throw e;
    }
  }

  private @Nullable Route findRoute(RouteKey key) {
    Route route = routes.get(key);
    return route == null
            || timer.isShutdown()
            || route.connections.getActiveCount() >= S3Clients.MAX_CONNECTIONS_PER_ENDPOINT
        ? null
        : route;
  }

  private void removeRoute(Route route) {
    if (!route.hasSucceeded.get()) {
      failureNanos.put(route.key, clock.getNanos());
    }
    routes.remove(route.key, route);
  }

  private DirectConnections.Response sendRequest(
      Route route,
      String key,
      Map<String, String> extraHeaders,
      PutContent content,
      int expectedLength,
      Duration timeout)
      throws IOException {
    Map<String, String> headers = new HashMap<>(extraHeaders);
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
    var response = route.connections.sendRequest(head, content.getBytes(), expectedLength, timeout);
    findHeader(response.head(), WritePosition.HEADER)
        .ifPresent(value -> positions.recordHeader(value, sentPositions));
    findHeader(response.head(), MemberCountInterceptor.HEADER)
        .ifPresent(memberCounts::recordHeader);
    findHeader(response.head(), HeldShards.HEADER)
        .ifPresent(value -> hints.recordHeader(route.key.client(), value));
    return response;
  }

  private static Optional<String> findHeader(HttpResponse response, String name) {
    return Optional.ofNullable(response.getFirstHeader(name)).map(Header::getValue);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    connectionsByServer.values().forEach(DirectConnections::close);
  }
}
